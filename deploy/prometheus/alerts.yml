# docs/runbook.md has the response to each alert.
groups:
  - name: phasordb
    rules:
      - alert: PhasorDBWriteStall
        expr: phasordb_node_write_stall_seconds > 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has committed no write for {{ $value }} s"
      - alert: PhasorDBRangesUnowned
        # A coordinator that is cut off from the config store has old counts.
        expr: >-
          (min(phasordb_ranges{state="unowned"} unless on (instance) phasordb_config_store_available == 0)
          or min(phasordb_ranges{state="unowned"})) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges have no owner, so their writes wait"
      - alert: PhasorDBRangesUnavailable
        expr: min(phasordb_ranges{state="unavailable"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges have an owner that cannot serve their writes or their queries"
      - alert: PhasorDBWritesRefused
        expr: rate(phasordb_node_refused_writes_total{code=~"journal_full|overloaded|unavailable"}[1m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes with {{ $labels.code }}"
      - alert: PhasorDBJournalMajorityLost
        expr: 2 * max by (group) (phasordb_group_healthy_members) <= max by (group) (phasordb_group_members)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Journal group {{ $labels.group }} has no healthy majority"
      - alert: PhasorDBConfigStoreUnavailable
        expr: max(phasordb_config_store_available) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator can use the config store, so takeovers and flushes wait"
      - alert: PhasorDBConfigStoreFull
        expr: max(phasordb_problems{code="config_store_full"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "etcd has raised its NOSPACE alarm"
      - alert: PhasorDBNoCoordinator
        expr: absent(phasordb_controller_leader) unless on () phasordb_config_store_available
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator answers, so the ranges of a node that fails get no new owner"
      - alert: PhasorDBObjectStoreUnavailable
        expr: max(phasordb_problems{code="object_store_unavailable"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes cannot read the object store"
      - alert: PhasorDBJournalFull
        expr: phasordb_journal_used_bytes / phasordb_journal_quota_bytes > 0.95
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its journal quota"
      - alert: PhasorDBServerDown
        expr: up{job="phasordb"} == 0 or phasordb_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has not finished starting"
      - alert: PhasorDBNodeDown
        expr: max(phasordb_problems{code="node_down"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down or have not joined the cluster"
      - alert: PhasorDBConfigStoreUnreachable
        expr: >-
          max(phasordb_problems{code="node_config_store_unreachable"}) > 0
          or (min(phasordb_config_store_available) == 0 and max(phasordb_config_store_available) == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The config store works, but a node or a coordinator cannot reach it"
      - alert: PhasorDBJournalUsageHigh
        expr: phasordb_journal_used_bytes / phasordb_journal_quota_bytes > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its journal quota"
      - alert: PhasorDBSegmentsPinned
        expr: phasordb_journal_pinned_segments > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} segments that wait for a replay"
      - alert: PhasorDBUnderReplicated
        expr: max by (group) (phasordb_group_healthy_members) < max by (group) (phasordb_group_members)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Journal group {{ $labels.group }} has only {{ $value }} healthy members"
      - alert: PhasorDBReplicaBehind
        expr: phasordb_journal_missing_records > 0 or phasordb_journal_abstaining_journals > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its peers"
      - alert: PhasorDBFlushFailing
        expr: phasordb_node_flush_failing_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed to flush for {{ $value | humanizeDuration }}"
      - alert: PhasorDBCheckpointFailing
        expr: max(phasordb_problems{code="checkpoint_failing"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints fail, so the replicas free no journal space"
      - alert: PhasorDBObjectStoreAbsent
        expr: max(phasordb_problems{code="object_store_absent"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The object store of a site receives no flushes, so the loss of another site can lose data"
      - alert: PhasorDBBufferHigh
        expr: phasordb_node_buffered_bytes / phasordb_node_buffer_limit_bytes > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its write buffer"
      - alert: PhasorDBFrequentTakeovers
        expr: max(increase(phasordb_takeover_duration_seconds_count[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} takeovers in 15 minutes"
      - alert: PhasorDBHostExcluded
        # Level 1 is the short exclusion after a single exit. The window bridges the attempts to readmit the host.
        expr: >-
          max by (host, cause) (max_over_time(phasordb_quarantine_end_timestamp_seconds{state="excluded"}[5m])
          and max_over_time(phasordb_quarantine_level[5m]) > 1)
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.cause }} host {{ $labels.host }} is excluded until {{ $value | humanizeTimestamp }}"
      - alert: PhasorDBMajorityInOneDomain
        expr: max(phasordb_advisories) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "One host, rack or site holds a majority of a journal group or of the coordinators"
      - alert: PhasorDBConfigStoreLarge
        # The second condition covers an external etcd.
        expr: >-
          max(etcd_mvcc_db_total_size_in_bytes / (etcd_server_quota_backend_bytes{job="phasordb"} > 0)) > 0.5
          or max(phasordb_problems{code="config_store_usage_high"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The database of the config store is above half of its quota"
      - alert: PhasorDBGarbageCollectionFailing
        expr: >-
          sum(increase(phasordb_gc_failed_cycles_total[10m])) > 5
          or max(phasordb_problems{code=~"gc_failing|gc_suspended"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection fails or is suspended"
      - alert: PhasorDBCertificateExpiring
        expr: phasordb_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: PhasorDBCollectorLostFrames
        expr: >-
          increase(phasordb_collect_dropped_frames_total[10m]) > 0 or increase(phasordb_collect_undecodable_frames_total[10m]) > 0
          or increase(phasordb_collect_corrupt_spool_files_total[10m]) > 0 or increase(phasordb_collect_overwriting_frames_total[10m]) > 0
          or phasordb_collect_unclean_stops_total > 0 and time() - process_start_time_seconds < 600
        labels: {severity: critical}
        annotations:
          summary: "The collector {{ $labels.instance }} has lost frames, which devices do not resend"
      - alert: PhasorDBSuspectFrames
        expr: increase(phasordb_collect_suspect_frames_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Frames of {{ $labels.device }} can be stored under a wrong configuration; the collector's log has their times"
      - alert: PhasorDBDeviceClockWentBack
        expr: increase(phasordb_collect_backward_steps_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.device }} repeats earlier times, so its streams can have several versions of them"
      - alert: PhasorDBCollectorDown
        expr: max(phasordb_collectors{state="down"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} collectors do not report to the cluster"
      - alert: PhasorDBDevicesFailing
        expr: max by (state) (phasordb_devices{state!="ok"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} devices are {{ $labels.state }} at all of their collectors"
      - alert: PhasorDBDeviceSilent
        expr: rate(phasordb_collect_received_frames_total[2m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives no data from {{ $labels.device }}"
