# Alerts for replicas and stand-alone workers, scraped as the job meridian-server.
groups:
  - name: meridian-server
    rules:
      - alert: MeridianServerDown
        expr: up{job="meridian-server"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The admin endpoint does not answer. Read the service's log.
      - alert: MeridianServerNotReady
        expr: meridian_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The server takes no part in rounds. GET /readyz gives the cause.
      - alert: MeridianServerRestarting
        expr: changes(process_start_time_seconds{job="meridian-server"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: The server restarts repeatedly. Check for a full or failing disk.
      - alert: MeridianLedgerStalled
        expr: sum(changes(meridian_height[2m])) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server has a new block. The void-round reasons name the group at fault.
      - alert: MeridianQuorumLost
        expr: max by (group) (meridian_live_replicas / meridian_replicas) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No majority of group {{ $labels.group }} is reachable, so rounds are paused.
      - alert: MeridianReplicaUnreachable
        expr: min by (group, server) (meridian_server_reachable) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.server }} of group {{ $labels.group }} is unreachable. GET /v1/servers gives the cause.
      - alert: MeridianNoSpareCapacity
        expr: avg_over_time((meridian_use_after_loss_ratio >= 0)[5m:]) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            After the loss of another server, {{ $labels.server }} would use {{ $value | humanizePercentage }}
            of its {{ $labels.resource }}. Add workers to its group.
      - alert: MeridianNearCapacity
        expr: avg_over_time((meridian_use_ratio >= 0)[1m:]) > 0.8
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.server }} uses {{ $value | humanizePercentage }} of its {{ $labels.resource }}. Rounds are about to fail.
      - alert: MeridianVoidRounds
        expr: max by (reason, group) (increase(meridian_void_rounds_total{reason!="see_aggregator"}[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: Rounds are void with reason {{ $labels.reason }} at group {{ $labels.group }}.
      # The quantile cannot exceed the last bucket, so the mean is compared too.
      - alert: MeridianSlowRounds
        expr: >-
          histogram_quantile(0.99, rate(meridian_stage_end_seconds_bucket{stage="release"}[10m]))
          > on (instance) group_left () 0.85 * meridian_round_duration_seconds
          or rate(meridian_stage_end_seconds_sum{stage="release"}[10m]) / rate(meridian_stage_end_seconds_count{stage="release"}[10m])
          > on (instance) group_left () 0.85 * meridian_round_duration_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the blocks of group {{ $labels.group }} are overdue. meridian_stage_arrival_seconds shows which group it waits for.
      - alert: MeridianSmallAnonymitySet
        expr: min_over_time(max(meridian_participants / meridian_roster_size > 0)[2m:]) < 0.75
        labels: {severity: warning}
        annotations:
          summary: Fewer than 75% of the members took part. Rounds pause at 50%. Unless an alarm names an overloaded server, see `meridian configuration absent`.
      - alert: MeridianFork
        expr: increase(meridian_alarms_total{kind="fork"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The server holds two certified blocks of one height, and has stopped. Keep its data directory and contact the other operators.
      # MeridianReplicaUnreachable reports unreachable_server, and allows time for a restart.
      - alert: MeridianServerAlarm
        expr: increase(meridian_alarms_total{kind!~"fork|unreachable_server"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Alarm {{ $labels.kind }} about group {{ $labels.group }}. GET /v1/status has the details.
      - alert: MeridianDescriptorLimit
        expr: process_open_fds{job="meridian-server"} / process_max_fds > 0.8 or increase(meridian_failed_accepts_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The server is near its descriptor limit or fails to accept connections.
