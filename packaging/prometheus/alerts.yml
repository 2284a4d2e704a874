# Prometheus alert rules; docs/monitoring.md describes the metrics. One scrape job holds the nodes
# of one cluster, and its name starts with "intervalkv". A shard-level alert fires once per cluster.
groups:
  - name: intervalkv
    rules:
      - alert: IntervalKvShardsUnavailable
        # Subtracting also counts the shards of which no replica reports. Nodes are scraped at
        # different times, so a single sample would miss a leader that has just moved.
        expr: |
          max by (job) (intervalkv_shards)
            - sum by (job) (max by (job, shard) (max_over_time(intervalkv_replica_committing[1m]))) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards do not commit. Run 'intervalkv status'."
      - alert: IntervalKvClusterDown
        expr: |
          count by (job) (up{job=~"intervalkv.*"}) unless on (job) intervalkv_replica_leader
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node reports a replica."
      - alert: IntervalKvShardsDegraded
        expr: |
          count by (job) (
            sum by (job, shard) (max_over_time(intervalkv_replica_healthy[1m]))
              < max by (job, shard) (intervalkv_shard_replicas))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a healthy replica. Run 'intervalkv status'."
      - alert: IntervalKvPeersUnresponsive
        # Two followers with a broken link between them are healthy, but cannot elect each other.
        expr: count by (job) (intervalkv_unresponsive_peers > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes cannot reach a node with which they share a shard. Run 'intervalkv status'."
      - alert: IntervalKvNodeDown
        expr: up{job=~"intervalkv.*"} == 0 or intervalkv_node_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node is unreachable, stalled, or stopped by a disk error."
      - alert: IntervalKvNodeNotReady
        expr: intervalkv_node_ready == 0 and intervalkv_node_healthy == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The node runs, but is not ready. /ready gives the reason."
      - alert: IntervalKvDiskSpaceLow
        expr: intervalkv_disk_free_bytes / intervalkv_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 15% of the data disk is free. The node stops when it is full."
      - alert: IntervalKvDiskReserveNear
        # A node that a full disk has stopped reports no reserve, which is usually 128 MiB or more.
        expr: |
          intervalkv_disk_free_bytes < 2 * last_over_time(intervalkv_disk_reserve_bytes[1d])
            or (intervalkv_disk_free_bytes < 2 * 128 * 2^20 and intervalkv_node_healthy == 0)
        labels: {severity: critical}
        annotations:
          summary: "At the present write rate the disk is almost full. Run 'intervalkv pins list'."
      - alert: IntervalKvRestoreLock
        expr: max by (job) (intervalkv_restore_locked_replicas) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cluster refuses applications until a restore is complete. Run 'intervalkv status'."
      - alert: IntervalKvPinOld
        expr: max by (job) (intervalkv_max_pin_age_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: "A pin has kept superseded rows for over an hour. Run 'intervalkv pins list'."
      - alert: IntervalKvPinEnded
        expr: sum by (job) (increase(intervalkv_events_total{event="pins_ended_for_disk_space"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A pin was ended because a disk was almost full. Its backup, export or audit has failed."
      - alert: IntervalKvConnectionsNearLimit
        expr: intervalkv_client_connections > 0.9 * intervalkv_max_client_connections
        labels: {severity: warning}
        annotations:
          summary: "The node has over 90% of its limit of client connections, and refuses the excess."
      - alert: IntervalKvFilesDamaged
        # A database that a node replaces at its start precedes the first sample, and may show no increase.
        expr: |
          intervalkv_damaged_stores > 0
            or sum without (event) (increase(intervalkv_events_total{event=~"damage_detections|state_rewrites"}[1h])) > 0
            or (sum without (event) (intervalkv_events_total{event=~"damage_detections|state_rewrites"}) > 0
              and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "The node has found damaged files. Read its log, and check its disk."
      - alert: IntervalKvDiskUnconfirmed
        expr: intervalkv_unconfirmed_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shards wait for a missing member, or for 'intervalkv node confirm-disk'. Run 'intervalkv status'."
      - alert: IntervalKvDiskSlow
        expr: max without (loop) (intervalkv_storage_delay_seconds) > 0.012
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node waits over 12 ms for its disk on average."
      - alert: IntervalKvClockOffset
        expr: max without (loop) (abs(intervalkv_clock_offset_seconds)) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node's clock differs from that of the cluster by over 1 s."
      - alert: IntervalKvTimeUnsynchronized
        expr: min without (loop) (intervalkv_time_uncertainty_seconds) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node is not synchronized with the cluster time. Real-time order is in doubt."
      - alert: IntervalKvCertificateExpiring
        expr: intervalkv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate expires within 30 days."
      - alert: IntervalKvTransactionsUndecided
        expr: max by (job) (intervalkv_max_undecided_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Transactions have held keys for over 5 s. Run 'intervalkv undecided'."
      - alert: IntervalKvPreparesSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(intervalkv_prepare_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of votes is above 50 ms. See the slow-transaction log."
      - alert: IntervalKvAbortRatioHigh
        expr: |
          sum by (job) (rate(intervalkv_transactions_total{outcome="aborted"}[5m]))
            / (sum by (job) (rate(intervalkv_transactions_total[5m])) > 1) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the commit attempts abort. 'intervalkv status' names the contended keys."
      - alert: IntervalKvRequestsRefused
        expr: |
          sum by (job, event) (rate(intervalkv_events_total{
            event=~"keys_overloaded|requests_backlogged|requests_not_admitted|requests_overloaded"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes refuse requests: {{ $labels.event }}."
      - alert: IntervalKvElectionsFrequent
        # Each planned transfer also counts as an election.
        expr: |
          (sum by (job) (increase(intervalkv_events_total{event="elections_won"}[15m]))
            - sum by (job) (increase(intervalkv_events_total{event="leadership_transfers"}[15m])))
            / max by (job) (intervalkv_shards) > 10
        labels: {severity: warning}
        annotations:
          summary: "Shards lost their leaders over 10 times in 15 minutes on average."
  # One scrape job, whose name starts with "backup-intervalkv", holds the continuous backups.
  - name: intervalkv-backup
    rules:
      - alert: IntervalKvBackupDown
        expr: up{job=~"backup-intervalkv.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup is not running. Start it again within the retention of its feed."
      - alert: IntervalKvBackupLagging
        expr: intervalkv_backup_lag_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup is over 5 s behind. See its log, and 'intervalkv undecided'."
  # These cover every process. The jobs of gateways and proxies start with "gateway-intervalkv" and
  # "proxy-intervalkv".
  - name: intervalkv-processes
    rules:
      - alert: IntervalKvRestartLoop
        # A process that restarts within a minute never triggers the alert for being down.
        expr: changes(process_start_time_seconds{job=~"(.+-)?intervalkv.*"}[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "The process has restarted {{ $value }} times in 15 minutes. Read its log."
      - alert: IntervalKvHeapNearLimit
        # The minimum is the size after a collection.
        expr: |
          min_over_time(jvm_memory_used_bytes{job=~"(.+-)?intervalkv.*", area="heap"}[5m])
            > 0.85 * jvm_memory_max_bytes{area="heap"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 85% of the heap stays in use. The process exits when it is exhausted."
      - alert: IntervalKvRelayDown
        expr: up{job=~"(gateway|proxy)-intervalkv.*"} == 0 or intervalkv_relay_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway or proxy is down, or reaches no node. /ready gives the reason."
