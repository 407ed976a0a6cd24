# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a group loses one member, and then another
    interval: 1m
    input_series:
      - {series: phasordb_controller_leader, values: 1x50}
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
      - {series: phasordb_controller_leader, values: 1x50}
      - {series: 'phasordb_ranges{state="unowned"}', values: 0 256 0x5 256x40}
      - {series: phasordb_journal_pinned_segments, values: 0 9 9 0x4 9x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PhasorDBRangesUnowned"}', value: 1}
          - {labels: '{alertname="PhasorDBSegmentsPinned"}', value: 1}
  - name: a healthy cluster with an external etcd fires nothing
    interval: 1m
    input_series:
      - {series: 'phasordb_controller_leader', values: 1x40}
      - {series: 'phasordb_config_store_available{instance="c1"}', values: 1x9}
      - {series: 'etcd_server_has_leader{job="phasordb"}', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
  - name: every coordinator waits for the config store
    interval: 1m
    input_series:
      - {series: 'phasordb_config_store_available{instance="c1"}', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PhasorDBConfigStoreUnavailable"}', value: 1}
  - name: no coordinator answers
    interval: 1m
    input_series:
      - {series: 'phasordb_ready', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PhasorDBNoCoordinator"}', value: 1}
  - name: a coordinator that is cut off does not hide unowned ranges
    interval: 1m
    input_series:
      - {series: 'phasordb_controller_leader', values: 1x40}
      - {series: 'phasordb_config_store_available{instance="c1"}', values: 1x9}
      - {series: 'phasordb_config_store_available{instance="c2"}', values: 0x9}
      - {series: 'phasordb_ranges{state="unowned", instance="c1"}', values: 8x9}
      - {series: 'phasordb_ranges{state="unowned", instance="c2"}', values: 0x9}
      - {series: 'phasordb_ranges{state="unavailable", instance="c1"}', values: 0x9}
      - {series: 'phasordb_ranges{state="unavailable", instance="c2"}', values: 16x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PhasorDBRangesUnowned"}', value: 1}
          - {labels: '{alertname="PhasorDBConfigStoreUnreachable"}', value: 1}
  - name: the problems of the status fire their alerts
    interval: 1m
    input_series:
      - {series: 'phasordb_controller_leader', values: 1x40}
      - {series: 'phasordb_ranges{state="unavailable"}', values: 16x40}
      - {series: 'phasordb_problems{code="config_store_full"}', values: 1x40}
      - {series: 'phasordb_problems{code="config_store_usage_high"}', values: 1x40}
      - {series: 'phasordb_problems{code="gc_suspended"}', values: 1x40}
      - {series: 'phasordb_problems{code="node_down"}', values: 1x40}
      - {series: 'phasordb_problems{code="object_store_unavailable"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="PhasorDBRangesUnavailable"}', value: 1}
          - {labels: '{alertname="PhasorDBConfigStoreFull"}', value: 1}
          - {labels: '{alertname="PhasorDBConfigStoreLarge"}', value: 1}
          - {labels: '{alertname="PhasorDBGarbageCollectionFailing"}', value: 1}
          - {labels: '{alertname="PhasorDBNodeDown"}', value: 1}
          - {labels: '{alertname="PhasorDBObjectStoreUnavailable"}', value: 1}
  - name: an exclusion fires an alert, unless it follows a single exit
    interval: 1m
    input_series:
      - {series: 'phasordb_quarantine_level{host="a", cause="slow", state="excluded"}', values: 3 stale}
      - {series: 'phasordb_quarantine_end_timestamp_seconds{host="a", cause="slow", state="excluded"}', values: 4 stale}
      - {series: 'phasordb_quarantine_level{host="b", cause="failed", state="excluded"}', values: 1 stale}
      - {series: 'phasordb_quarantine_end_timestamp_seconds{host="b", cause="failed", state="excluded"}', values: 1 stale}
    alert_rule_test:
      - alertname: PhasorDBHostExcluded
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, host: a, cause: slow}
            exp_annotations: {summary: "The slow host a is excluded until 1970-01-01 00:00:04 +0000 UTC"}
