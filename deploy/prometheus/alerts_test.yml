# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a group loses one member, and then another
    interval: 1m
    input_series:
      - {series: 'phasordb_group_members{group="a", instance="c1"}', values: 3x9}
      - {series: 'phasordb_group_healthy_members{group="a", instance="c1"}', values: 3x2 2x2 1x3}
      - {series: 'phasordb_group_healthy_members{group="a", instance="partitioned"}', values: 0x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="PhasorDBUnderReplicated"}', value: 1}]
      - expr: count(ALERTS{alertstate="firing", alertname="PhasorDBJournalMajorityLost"})
        eval_time: 7m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a short takeover fires nothing, and a blocked one fires
    interval: 5s
    input_series:
      - {series: 'phasordb_ranges{state="unowned"}', values: 0 256 0x5 256x40}
      - {series: phasordb_journal_pinned_segments, values: 0 9 9 0x4 9x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PhasorDBRangesUnowned"}', value: 1}
          - {labels: '{alertname="PhasorDBSegmentsPinned"}', value: 1}
