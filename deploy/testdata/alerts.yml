rule_files: [../prometheus/server-alerts.yml, ../prometheus/member-alerts.yml]
evaluation_interval: 15s
tests:
  - name: every series is healthy for 20 minutes and then fails
    interval: 1m
    input_series:
      - {series: 'up{job="meridian-server"}', values: 1+0x20 0+0x20}
      - {series: 'process_start_time_seconds{job="meridian-server"}', values: 1+0x20 60+60x20}
      - {series: 'process_open_fds{job="meridian-server"}', values: 10+0x20 90+0x20}
      - {series: 'process_max_fds{job="meridian-server"}', values: 100+0x41}
      - {series: meridian_ready, values: 1+0x20 0+0x20}
      - {series: meridian_height, values: 0+60x20 1200+0x20}
      - {series: 'meridian_replicas{group="north"}', values: 4+0x41}
      - {series: 'meridian_live_replicas{group="north"}', values: 4+0x20 2+0x20}
      - {series: 'meridian_server_reachable{group="north", server="north-2"}', values: 1+0x20 0+0x20}
      - {series: 'meridian_use_ratio{resource="link"}', values: 0.5+0x20 0.9+0x20}
      - {series: 'meridian_use_after_loss_ratio{resource="processors"}', values: 0.6+0x20 0.8+0x20}
      - {series: 'meridian_void_rounds_total{reason="no_quorum", group="north"}', values: 0+0x20 60+60x20}
      - {series: 'meridian_stage_end_seconds_bucket{stage="release", le="0.5"}', values: 0+60x20 1200+0x20}
      - {series: 'meridian_stage_end_seconds_bucket{stage="release", le="2"}', values: 0+60x41}
      - {series: 'meridian_stage_end_seconds_bucket{stage="release", le="+Inf"}', values: 0+60x41}
      - {series: meridian_round_duration_seconds, values: 1+0x41}
      - {series: meridian_participants, values: 99+0x20 60+0x20}
      - {series: meridian_roster_size, values: 100+0x41}
      - {series: 'meridian_alarms_total{kind="clock_skew", group="east"}', values: 0+0x20 1+1x20}
      - {series: 'meridian_alarms_total{kind="fork", group="unknown"}', values: 0+0x20 1+1x20}
      - {series: 'up{job="meridian-member"}', values: 1+0x20 0+0x20}
      - {series: meridian_member_height, values: 0+60x20 1200+0x20}
      - {series: meridian_member_writable, values: 1+0x20 0+0x20}
      - {series: 'meridian_member_group_connected{group="west"}', values: 1+0x20 0+0x20}
      - {series: 'meridian_member_group_misses{group="west"}', values: 1+0x20 30+0x20}
      - {series: meridian_member_participants, values: 99+0x20 60+0x20}
      - {series: meridian_member_roster_size, values: 100+0x41}
      - {series: meridian_member_clock_offset_seconds, values: 0.01+0x20 -3+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MeridianServerDown"}', value: 1}
          - {labels: '{alertname="MeridianServerNotReady"}', value: 1}
          - {labels: '{alertname="MeridianServerRestarting"}', value: 1}
          - {labels: '{alertname="MeridianLedgerStalled"}', value: 1}
          - {labels: '{alertname="MeridianQuorumLost"}', value: 1}
          - {labels: '{alertname="MeridianReplicaUnreachable"}', value: 1}
          - {labels: '{alertname="MeridianNoSpareCapacity"}', value: 1}
          - {labels: '{alertname="MeridianNearCapacity"}', value: 1}
          - {labels: '{alertname="MeridianVoidRounds"}', value: 1}
          - {labels: '{alertname="MeridianSlowRounds"}', value: 1}
          - {labels: '{alertname="MeridianSmallAnonymitySet"}', value: 1}
          - {labels: '{alertname="MeridianFork"}', value: 1}
          - {labels: '{alertname="MeridianServerAlarm"}', value: 1}
          - {labels: '{alertname="MeridianDescriptorLimit"}', value: 1}
          - {labels: '{alertname="MeridianMemberDown"}', value: 1}
          - {labels: '{alertname="MeridianMemberStalled"}', value: 1}
          - {labels: '{alertname="MeridianMemberNotWritable"}', value: 1}
          - {labels: '{alertname="MeridianMemberDisconnected"}', value: 1}
          - {labels: '{alertname="MeridianMemberExcluded"}', value: 1}
          - {labels: '{alertname="MeridianMemberSmallAnonymitySet"}', value: 1}
          - {labels: '{alertname="MeridianMemberClockSkew"}', value: 1}
  - name: a member verifies blocks but stores none
    interval: 1m
    input_series:
      - {series: meridian_member_height, values: 0+60x10}
      - {series: meridian_member_stored_height, values: 22+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeridianMemberStalled"}', value: 1}
  - name: an exclusion of 2 seconds, and one scrape with a small anonymity set
    interval: 15s
    input_series:
      - {series: 'meridian_member_group_misses{group="north"}', values: 0+0x3 2+0x7 0+0x20}
      - {series: 'meridian_member_group_misses{group="south"}', values: 0+0x3 1+0x7 0+0x20}
      - {series: meridian_member_participants, values: 99+0x3 51 99+0x20}
      - {series: meridian_member_roster_size, values: 100+0x30}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MeridianMemberExcluded", group="north"}', value: 1}
          - {labels: '{alertname="MeridianMemberSmallAnonymitySet"}', value: 1}
  - name: rounds of 10 seconds that end beyond the last bucket
    interval: 1m
    input_series:
      - {series: 'meridian_round_duration_seconds{instance="a"}', values: 10+0x20}
      - {series: 'meridian_stage_end_seconds_bucket{instance="a", group="north", stage="release", le="5"}', values: 0+0x20}
      - {series: 'meridian_stage_end_seconds_bucket{instance="a", group="north", stage="release", le="+Inf"}', values: 0+6x20}
      - {series: 'meridian_stage_end_seconds_count{instance="a", group="north", stage="release"}', values: 0+6x20}
      - {series: 'meridian_stage_end_seconds_sum{instance="a", group="north", stage="release"}', values: 0+54x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MeridianSlowRounds", group="north"}', value: 1}
  - name: a link without spare capacity, beside one busy moment, an unknown rate and a restart
    interval: 15s
    input_series:
      - {series: 'meridian_use_ratio{server="north-1", resource="link"}', values: 0.6+0x60}
      - {series: 'meridian_use_after_loss_ratio{server="north-1", resource="link"}', values: NaN 0.85+0x60}
      - {series: 'meridian_use_ratio{server="north-1", resource="processors"}', values: 0.3+0x21 1 0.3+0x40}
      - {series: 'meridian_use_after_loss_ratio{server="north-1", resource="processors"}', values: 0.45+0x21 1.5 0.45+0x40}
      - {series: 'meridian_use_after_loss_ratio{server="north-2", resource="link"}', values: NaN+0x60}
      - {series: 'meridian_server_reachable{group="north", server="north-3"}', values: 1+0x16 0+0x3 1+0x40}
      - {series: 'meridian_alarms_total{kind="unreachable_server", group="north"}', values: 0+0x16 15+15x3 60+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MeridianNoSpareCapacity"}', value: 1}
    alert_rule_test:
      - alertname: MeridianNoSpareCapacity
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, server: north-1, resource: link}
            exp_annotations:
              summary: After the loss of another server, north-1 would use 85% of its link. Add workers to its group.
