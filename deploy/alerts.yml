# Example Prometheus alert rules. They assume one scrape job per cluster, named "pindb" in PindbNodeDown, and a scrape
# interval of 15 s or less.
groups:
  - name: pindb
    rules:
      - alert: PindbPartitionsUnowned
        expr: quantile by (job) (0.5, pindb_cluster_unowned_partitions) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} partitions have no owner, so their entities answer 503."
          runbook: docs/runbooks.md#pindbpartitionsunowned

      - alert: PindbRecoveryBlocked
        expr: sum by (job) (increase(pindb_recovery_blocked_total[2m])) > 0
        labels: { severity: page }
        annotations:
          summary: "The log of a failed host cannot be recovered from its relays."
          runbook: docs/runbooks.md#pindbrecoveryblocked

      - alert: PindbQuorumLost
        expr: pindb_log_healthy_relays < 3 and pindb_cluster_owned_partitions > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has fewer than 3 relays and cannot acknowledge writes."
          runbook: docs/runbooks.md#pindbquorumlost

      - alert: PindbRequestsFailing
        expr: >-
          sum by (job) (rate(pindb_http_errors_total{code=~"internal|damaged_data|migration_failed|schema_too_new|no_quorum|no_owner|unavailable|deadline_exceeded"}[2m]))
          / sum by (job) (rate(pindb_request_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail with status 5xx, or because of migrations."
          runbook: docs/runbooks.md#pindbrequestsfailing

      - alert: PindbWritesRefused
        expr: rate(pindb_log_refusals_total{reason="backlog"}[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses writes because of its archive or relay backlog."
          runbook: docs/runbooks.md#pindbwritesrefused

      - alert: PindbArchiveLagging
        expr: pindb_log_archive_lag_seconds > 120 and pindb_cluster_owned_partitions > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has not archived a write for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#pindbarchivelagging

      - alert: PindbRestoresFailing
        expr: increase(pindb_host_restore_failures_total[2m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot load some entities from the archive."
          runbook: docs/runbooks.md#pindbrestoresfailing

      - alert: PindbEntityQuarantined
        expr: max by (job) (pindb_host_quarantined_entities) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} entities are quarantined, and refuse calls until they are released."
          runbook: docs/runbooks.md#pindbentityquarantined

      - alert: PindbMessagesFailing
        expr: sum by (job) (pindb_host_failed_messages) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} messages between entities have failed, and later ones may be waiting for them."
          runbook: docs/runbooks.md#pindbmessagesfailing

      - alert: PindbNodeDown
        expr: up{job="pindb"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbooks.md#pindbnodedown

      - alert: PindbSiteUnreachable
        expr: max by (job) (pindb_cluster_unreachable_sites) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Some sites cannot reach each other."
          runbook: docs/runbooks.md#pindbsiteunreachable

      - alert: PindbNodeSlow
        expr: max by (job, suspect, symptom) (pindb_cluster_slow_node_latency_seconds) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.suspect }} is slow as a {{ $labels.symptom }}, with a latency of {{ $value }} s."
          runbook: docs/runbooks.md#pindbnodeslow

      - alert: PindbRelaysDegraded
        expr: pindb_log_healthy_relays < 5 and pindb_cluster_owned_partitions > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value }} healthy relays."
          runbook: docs/runbooks.md#pindbrelaysdegraded

      - alert: PindbRelayDiskFailed
        expr: pindb_relay_disk_failed == 1
        labels: { severity: ticket }
        annotations:
          summary: "A disk error has stopped the relay role of {{ $labels.instance }}."
          runbook: docs/runbooks.md#pindbrelaydiskfailed

      - alert: PindbRelayCorrupted
        expr: pindb_relay_corruptions_total > 0 unless pindb_relay_corruptions_total offset 1h > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found its relay files damaged at start-up."
          runbook: docs/runbooks.md#pindbrelaycorrupted

      - alert: PindbRelaySpaceLow
        expr: pindb_relay_credit_bytes < 1024 * 1024 * 1024
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The relay {{ $labels.instance }} has only {{ $value | humanize1024 }}B left for hosts."
          runbook: docs/runbooks.md#pindbrelayspacelow

      - alert: PindbObjectStoreErrors
        expr: >-
          sum by (job) (rate(pindb_object_store_errors_total[5m]))
          > 0.05 * sum by (job) (rate(pindb_object_store_requests_total[5m]))
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "More than 5% of object store requests fail."
          runbook: docs/runbooks.md#pindbobjectstoreerrors

      - alert: PindbBucketFailing
        expr: max by (job, bucket) (pindb_bucket_failing) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Bucket {{ $labels.bucket }} of three fails, so the cluster tolerates no further bucket fault."
          runbook: docs/runbooks.md#pindbbucketfailing

      - alert: PindbArchiveMaintenanceFailing
        expr: increase(pindb_archive_job_failures_total[15m]) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.kind }} jobs of {{ $labels.instance }} keep failing."
          runbook: docs/runbooks.md#pindbarchivemaintenancefailing

      - alert: PindbPurgeLagging
        expr: pindb_host_purge_lag_seconds > 3600
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} late in erasing the remnants of deleted rows."
          runbook: docs/runbooks.md#pindbpurgelagging

      - alert: PindbFailoversFrequent
        expr: increase(pindb_cluster_lost_logs_total[30m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps losing its partitions while it runs."
          runbook: docs/runbooks.md#pindbfailoversfrequent

      - alert: PindbLatencyHigh
        expr: >-
          histogram_quantile(0.99, rate(pindb_request_duration_seconds_bucket[5m])) > 0.25
          and rate(pindb_request_duration_seconds_count[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 latency of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#pindblatencyhigh

      - alert: PindbHostOverloaded
        expr: rate(pindb_host_refused_requests_total[2m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses requests because a queue is full."
          runbook: docs/runbooks.md#pindbhostoverloaded

      - alert: PindbCacheDiskErrors
        expr: increase(pindb_cache_spill_write_failures_total[10m]) + increase(pindb_cache_spill_read_failures_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot read or write its page cache on disk."
          runbook: docs/runbooks.md#pindbcachediskerrors

      - alert: PindbStandbysMissing
        expr: pindb_standby_ready_partitions / (pindb_cluster_owned_partitions > 0) < 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the partitions of {{ $labels.instance }} have a ready standby."
          runbook: docs/runbooks.md#pindbstandbysmissing

      - alert: PindbClockWrong
        expr: abs(pindb_clock_offset_seconds) > 1 or pindb_clock_synchronized == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from those of its peers."
          runbook: docs/runbooks.md#pindbclockwrong
