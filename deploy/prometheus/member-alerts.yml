# Alerts for a member node, scraped as the job meridian-member. A notification is
# observable traffic, so no rule depends on the outbox, the inbox or API requests
# while the disk works. A disk fault can fire MeridianMemberDown or MeridianMemberStalled.
groups:
  - name: meridian-member
    rules:
      - alert: MeridianMemberDown
        expr: up{job="meridian-member"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The member does not answer. While it is offline, it is in no anonymity set.
      # The height counts verified blocks, which a member with a failing disk keeps in memory.
      - alert: MeridianMemberStalled
        expr: changes(meridian_member_height[2m]) == 0 or changes(meridian_member_stored_height[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The member receives or stores no blocks. GET /v1/health gives the cause.
      - alert: MeridianMemberNotWritable
        expr: meridian_member_writable == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The member is still catching up, or the roster has none of its keys.
      - alert: MeridianMemberDisconnected
        expr: meridian_member_group_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No worker of group {{ $labels.group }} is reachable.
      # A miss leaves the gauge after 120 rounds, so a `for` clause would hide short exclusions.
      - alert: MeridianMemberExcluded
        expr: max_over_time(meridian_member_group_misses[5m]) >= 2
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} lacked at least 2 of 120 consecutive submissions.
      - alert: MeridianMemberSmallAnonymitySet
        expr: min_over_time((meridian_member_participants / meridian_member_roster_size > 0)[2m:]) < 0.75
        labels: {severity: warning}
        annotations:
          summary: Fewer than 75% of the members took part.
      - alert: MeridianMemberClockSkew
        expr: abs(meridian_member_clock_offset_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: This machine's clock differs from ledger time. Check its time synchronization.
