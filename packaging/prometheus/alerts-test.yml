# Run with: promtool test rules alerts-test.yml
# Each test has one fault. The job "intervalkv-ok" is just inside the threshold, and must not alert.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  # Two shards take turns in moving their leaders, so every scrape misses one leader.
  - interval: 20s
    input_series:
      - {series: 'intervalkv_shards{job="intervalkv"}', values: 2x9}
      - {series: 'intervalkv_replica_committing{job="intervalkv", shard="0"}', values: 1 0 1 0 1 0 1 0 1 0}
      - {series: 'intervalkv_replica_committing{job="intervalkv", shard="1"}', values: 0 1 0 1 0 1 0 1 0 1}
    alert_rule_test:
      - {alertname: IntervalKvShardsUnavailable, eval_time: 3m}
  - interval: 1m
    input_series:
      - {series: 'intervalkv_shards{job="intervalkv", instance="a"}', values: 3x5}
      - {series: 'intervalkv_shards{job="intervalkv", instance="b"}', values: 3x5}
      - {series: 'intervalkv_replica_committing{job="intervalkv", instance="a", shard="0"}', values: 1x5}
      - {series: 'intervalkv_replica_committing{job="intervalkv", instance="b", shard="0"}', values: 1x5}
      - {series: 'intervalkv_replica_committing{job="intervalkv", instance="a", shard="1"}', values: 0x5}
      - {series: 'intervalkv_replica_leader{job="intervalkv", instance="a", shard="1"}', values: 1x5}
      - {series: 'intervalkv_shards{job="intervalkv-ok"}', values: 1x5}
      - {series: 'intervalkv_replica_committing{job="intervalkv-ok", shard="0"}', values: 1x5}
    alert_rule_test:
      - {alertname: IntervalKvShardsUnavailable, eval_time: 0m}
      - alertname: IntervalKvShardsUnavailable
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "2 shards do not commit. Run 'intervalkv status'."
  - interval: 1m
    input_series:
      - {series: 'up{job="intervalkv", instance="a"}', values: 0x5}
      - {series: 'up{job="intervalkv", instance="b"}', values: 1x5}
      - {series: 'up{job="intervalkv-ok"}', values: 1x5}
      - {series: 'intervalkv_replica_leader{job="intervalkv-ok"}', values: 1x5}
      - {series: 'up{job="other"}', values: 0x5}
    alert_rule_test:
      - {alertname: IntervalKvClusterDown, eval_time: 0m}
      - alertname: IntervalKvClusterDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "No node reports a replica."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_shard_replicas{job="intervalkv", shard="1"}', values: 2x9}
      - {series: 'intervalkv_replica_healthy{job="intervalkv", instance="a", shard="1"}', values: 1x9}
      - {series: 'intervalkv_replica_healthy{job="intervalkv", instance="b", shard="1"}', values: 0x9}
      - {series: 'intervalkv_shard_replicas{job="intervalkv", shard="2"}', values: 2x9}
      - {series: 'intervalkv_replica_healthy{job="intervalkv", instance="a", shard="2"}', values: 1x9}
      - {series: 'intervalkv_shard_replicas{job="intervalkv-ok", shard="1"}', values: 1x9}
      - {series: 'intervalkv_replica_healthy{job="intervalkv-ok", shard="1"}', values: 1x9}
    alert_rule_test:
      - {alertname: IntervalKvShardsDegraded, eval_time: 4m}
      - alertname: IntervalKvShardsDegraded
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "2 shards lack a healthy replica. Run 'intervalkv status'."
  - interval: 1m
    input_series:
      - {series: 'up{job="intervalkv", instance="a"}', values: 0x5}
      - {series: 'up{job="intervalkv", instance="b"}', values: 1x5}
      - {series: 'intervalkv_node_healthy{job="intervalkv", instance="b"}', values: 0x5}
      - {series: 'up{job="intervalkv-ok"}', values: 1x5}
      - {series: 'intervalkv_node_healthy{job="intervalkv-ok"}', values: 1x5}
    alert_rule_test:
      - {alertname: IntervalKvNodeDown, eval_time: 0m}
      - alertname: IntervalKvNodeDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: intervalkv, instance: a, severity: warning}
            exp_annotations:
              summary: "The node is unreachable, stalled, or stopped by a disk error."
          - exp_labels: {job: intervalkv, instance: b, severity: warning}
            exp_annotations:
              summary: "The node is unreachable, stalled, or stopped by a disk error."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_node_ready{job="intervalkv"}', values: 0x20}
      - {series: 'intervalkv_node_healthy{job="intervalkv"}', values: 1x20}
      - {series: 'intervalkv_node_ready{job="intervalkv-ok"}', values: 1x20}
      - {series: 'intervalkv_node_healthy{job="intervalkv-ok"}', values: 1x20}
    alert_rule_test:
      - {alertname: IntervalKvNodeNotReady, eval_time: 14m}
      - alertname: IntervalKvNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node runs, but is not ready. /ready gives the reason."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv"}', values: 14x9}
      - {series: 'intervalkv_disk_size_bytes{job="intervalkv"}', values: 100x9}
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv-ok"}', values: 16x9}
      - {series: 'intervalkv_disk_size_bytes{job="intervalkv-ok"}', values: 100x9}
    alert_rule_test:
      - {alertname: IntervalKvDiskSpaceLow, eval_time: 4m}
      - alertname: IntervalKvDiskSpaceLow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "Less than 15% of the data disk is free. The node stops when it is full."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_storage_delay_seconds{job="intervalkv", loop="0"}', values: 0.001x9}
      - {series: 'intervalkv_storage_delay_seconds{job="intervalkv", loop="1"}', values: 0.02x9}
      - {series: 'intervalkv_storage_delay_seconds{job="intervalkv-ok"}', values: 0.011x9}
    alert_rule_test:
      - {alertname: IntervalKvDiskSlow, eval_time: 4m}
      - alertname: IntervalKvDiskSlow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node waits over 12 ms for its disk on average."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_clock_offset_seconds{job="intervalkv", loop="0"}', values: -2x9}
      - {series: 'intervalkv_clock_offset_seconds{job="intervalkv-ok"}', values: 0.9x9}
    alert_rule_test:
      - {alertname: IntervalKvClockOffset, eval_time: 4m}
      - alertname: IntervalKvClockOffset
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node's clock differs from that of the cluster by over 1 s."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_time_uncertainty_seconds{job="intervalkv", loop="0"}', values: 0x9}
      - {series: 'intervalkv_time_uncertainty_seconds{job="intervalkv-ok"}', values: 0.001x9}
    alert_rule_test:
      - {alertname: IntervalKvTimeUnsynchronized, eval_time: 0m}
      - alertname: IntervalKvTimeUnsynchronized
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node is not synchronized with the cluster time. Real-time order is in doubt."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_certificate_expiry_timestamp_seconds{job="intervalkv"}', values: 2592090x5}
      - {series: 'intervalkv_certificate_expiry_timestamp_seconds{job="intervalkv-ok"}', values: 2600000x5}
    alert_rule_test:
      - {alertname: IntervalKvCertificateExpiring, eval_time: 1m}
      - alertname: IntervalKvCertificateExpiring
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The certificate expires within 30 days."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_max_undecided_seconds{job="intervalkv"}', values: 6+60x5}
      - {series: 'intervalkv_max_undecided_seconds{job="intervalkv-ok"}', values: 4x5}
    alert_rule_test:
      - {alertname: IntervalKvTransactionsUndecided, eval_time: 0m}
      - alertname: IntervalKvTransactionsUndecided
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "Transactions have held keys for over 5 s. Run 'intervalkv undecided'."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv", le="0.05"}', values: 0+980x9}
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv", le="0.1"}', values: 0+1000x9}
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv", le="+Inf"}', values: 0+1000x9}
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv-ok", le="0.05"}', values: 0+995x9}
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv-ok", le="0.1"}', values: 0+1000x9}
      - {series: 'intervalkv_prepare_duration_seconds_bucket{job="intervalkv-ok", le="+Inf"}', values: 0+1000x9}
    alert_rule_test:
      - {alertname: IntervalKvPreparesSlow, eval_time: 5m}
      - alertname: IntervalKvPreparesSlow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The p99 of votes is above 50 ms. See the slow-transaction log."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_transactions_total{job="intervalkv", outcome="aborted"}', values: 0+60x9}
      - {series: 'intervalkv_transactions_total{job="intervalkv", outcome="committed"}', values: 0+940x9}
      - {series: 'intervalkv_transactions_total{job="intervalkv-ok", outcome="aborted"}', values: 0+40x9}
      - {series: 'intervalkv_transactions_total{job="intervalkv-ok", outcome="committed"}', values: 0+960x9}
      - {series: 'intervalkv_transactions_total{job="intervalkv-idle", outcome="aborted"}', values: 0+1x9}
    alert_rule_test:
      - {alertname: IntervalKvAbortRatioHigh, eval_time: 5m}
      - alertname: IntervalKvAbortRatioHigh
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "Over 5% of the commit attempts abort. 'intervalkv status' names the contended keys."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="keys_overloaded"}', values: 0+600x9}
      - {series: 'intervalkv_events_total{job="intervalkv", event="log_syncs"}', values: 0+600x9}
      - {series: 'intervalkv_events_total{job="intervalkv-ok", event="keys_overloaded"}', values: 0+50x9}
    alert_rule_test:
      - {alertname: IntervalKvRequestsRefused, eval_time: 5m}
      - alertname: IntervalKvRequestsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: intervalkv, event: keys_overloaded, severity: warning}
            exp_annotations:
              summary: "Nodes refuse requests: keys_overloaded."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="requests_not_admitted"}', values: 0+600x9}
    alert_rule_test:
      - alertname: IntervalKvRequestsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: intervalkv, event: requests_not_admitted, severity: warning}
            exp_annotations:
              summary: "Nodes refuse requests: requests_not_admitted."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="elections_won"}', values: 0+12x20}
      - {series: 'intervalkv_events_total{job="intervalkv", event="leadership_transfers"}', values: 0x20}
      - {series: 'intervalkv_shards{job="intervalkv"}', values: 13x20}
      - {series: 'intervalkv_events_total{job="intervalkv-ok", event="elections_won"}', values: 0+58x20}
      - {series: 'intervalkv_events_total{job="intervalkv-ok", event="leadership_transfers"}', values: 0+50x20}
      - {series: 'intervalkv_shards{job="intervalkv-ok"}', values: 13x20}
    alert_rule_test:
      - {alertname: IntervalKvElectionsFrequent, eval_time: 5m}
      - alertname: IntervalKvElectionsFrequent
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "Shards lost their leaders over 10 times in 15 minutes on average."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv"}', values: 30x4 19x4}
      - {series: 'intervalkv_disk_reserve_bytes{job="intervalkv"}', values: 10x9}
    alert_rule_test:
      - {alertname: IntervalKvDiskReserveNear, eval_time: 4m}
      - alertname: IntervalKvDiskReserveNear
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "At the present write rate the disk is almost full. Run 'intervalkv pins list'."
  # A node that a full disk has stopped reports no reserve, and node "b" has never run.
  - interval: 1m
    input_series:
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv", instance="a"}', values: 500000000x60}
      - {series: 'intervalkv_disk_reserve_bytes{job="intervalkv", instance="a"}', values: 2000000000 stale}
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv", instance="b"}', values: 0x60}
      - {series: 'intervalkv_node_healthy{job="intervalkv", instance="b"}', values: 0x60}
      - {series: 'intervalkv_disk_free_bytes{job="intervalkv", instance="c"}', values: 500000000x60}
      - {series: 'intervalkv_node_healthy{job="intervalkv", instance="c"}', values: 0x60}
    alert_rule_test:
      - alertname: IntervalKvDiskReserveNear
        eval_time: 60m
        exp_alerts:
          - exp_labels: {job: intervalkv, instance: a, severity: critical}
            exp_annotations:
              summary: "At the present write rate the disk is almost full. Run 'intervalkv pins list'."
          - exp_labels: {job: intervalkv, instance: b, severity: critical}
            exp_annotations:
              summary: "At the present write rate the disk is almost full. Run 'intervalkv pins list'."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_max_pin_age_seconds{job="intervalkv"}', values: 3330+60x9}
    alert_rule_test:
      - {alertname: IntervalKvPinOld, eval_time: 4m}
      - alertname: IntervalKvPinOld
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "A pin has kept superseded rows for over an hour. Run 'intervalkv pins list'."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="pins_ended_for_disk_space"}', values: 0x4 4x4}
    alert_rule_test:
      - {alertname: IntervalKvPinEnded, eval_time: 4m}
      - alertname: IntervalKvPinEnded
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "A pin was ended because a disk was almost full. Its backup, export or audit has failed."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_client_connections{job="intervalkv"}', values: 90x4 91x4}
      - {series: 'intervalkv_max_client_connections{job="intervalkv"}', values: 100x9}
    alert_rule_test:
      - {alertname: IntervalKvConnectionsNearLimit, eval_time: 4m}
      - alertname: IntervalKvConnectionsNearLimit
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node has over 90% of its limit of client connections, and refuses the excess."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_damaged_stores{job="intervalkv"}', values: 0x4 1x4}
    alert_rule_test:
      - {alertname: IntervalKvFilesDamaged, eval_time: 4m}
      - alertname: IntervalKvFilesDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node has found damaged files. Read its log, and check its disk."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="damage_detections"}', values: 0x4 1x4}
    alert_rule_test:
      - {alertname: IntervalKvFilesDamaged, eval_time: 4m}
      - alertname: IntervalKvFilesDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node has found damaged files. Read its log, and check its disk."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_events_total{job="intervalkv", event="state_rewrites"}', values: 1x70}
      - {series: 'process_start_time_seconds{job="intervalkv"}', values: 0x70}
    alert_rule_test:
      - {alertname: IntervalKvFilesDamaged, eval_time: 61m}
      - alertname: IntervalKvFilesDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "The node has found damaged files. Read its log, and check its disk."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_restore_locked_replicas{job="intervalkv"}', values: 0x4 1x4}
    alert_rule_test:
      - {alertname: IntervalKvRestoreLock, eval_time: 4m}
      - alertname: IntervalKvRestoreLock
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "The cluster refuses applications until a restore is complete. Run 'intervalkv status'."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_unconfirmed_replicas{job="intervalkv"}', values: 0x3 4x5}
      - {series: 'intervalkv_unconfirmed_replicas{job="intervalkv-ok"}', values: 0x4 4 0x3}
    alert_rule_test:
      - {alertname: IntervalKvDiskUnconfirmed, eval_time: 4m}
      - alertname: IntervalKvDiskUnconfirmed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: critical}
            exp_annotations:
              summary: "Shards wait for a missing member, or for 'intervalkv node confirm-disk'. Run 'intervalkv status'."
  - interval: 1m
    input_series:
      - {series: 'intervalkv_unresponsive_peers{job="intervalkv", instance="a"}', values: 0x9}
      - {series: 'intervalkv_unresponsive_peers{job="intervalkv", instance="b"}', values: 1x9}
      - {series: 'intervalkv_unresponsive_peers{job="intervalkv", instance="c"}', values: 1x9}
      - {series: 'intervalkv_unresponsive_peers{job="intervalkv-ok"}', values: 1x4 0x4}
    alert_rule_test:
      - {alertname: IntervalKvPeersUnresponsive, eval_time: 4m}
      - alertname: IntervalKvPeersUnresponsive
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: intervalkv, severity: warning}
            exp_annotations:
              summary: "2 nodes cannot reach a node with which they share a shard. Run 'intervalkv status'."
  - interval: 1m
    input_series:
      - {series: 'up{job="backup-intervalkv", instance="a"}', values: 0x5}
      - {series: 'up{job="backup-intervalkv-ok"}', values: 1x5}
      - {series: 'intervalkv_backup_lag_seconds{job="backup-intervalkv", instance="b"}', values: 6x5}
      - {series: 'intervalkv_backup_lag_seconds{job="backup-intervalkv-ok"}', values: 5x5}
    alert_rule_test:
      - {alertname: IntervalKvClusterDown, eval_time: 2m}
      - {alertname: IntervalKvBackupLagging, eval_time: 0m}
      - alertname: IntervalKvBackupDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: backup-intervalkv, instance: a, severity: critical}
            exp_annotations:
              summary: "The continuous backup is not running. Start it again within the retention of its feed."
      - alertname: IntervalKvBackupLagging
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: backup-intervalkv, instance: b, severity: critical}
            exp_annotations:
              summary: "The continuous backup is over 5 s behind. See its log, and 'intervalkv undecided'."
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="gateway-intervalkv", instance="a"}', values: 1 1 2 3 4x8}
      - {series: 'process_start_time_seconds{job="intervalkv", instance="ok"}', values: 1 1 2 3x9}
      - {series: 'process_start_time_seconds{job="other"}', values: 1+1x12}
      - {series: 'jvm_memory_used_bytes{job="intervalkv", instance="b", area="heap"}', values: 86x12}
      - {series: 'jvm_memory_max_bytes{job="intervalkv", instance="b", area="heap"}', values: 100x12}
      - {series: 'jvm_memory_used_bytes{job="intervalkv", instance="ok", area="heap"}', values: 99 99 40 99 99 40 99 99 40 99 99 99 99}
      - {series: 'jvm_memory_max_bytes{job="intervalkv", instance="ok", area="heap"}', values: 100x12}
      - {series: 'intervalkv_relay_ready{job="proxy-intervalkv", instance="c"}', values: 0x12}
      - {series: 'intervalkv_relay_ready{job="proxy-intervalkv", instance="ok"}', values: 1x12}
    alert_rule_test:
      - alertname: IntervalKvRestartLoop
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: gateway-intervalkv, instance: a, severity: warning}
            exp_annotations:
              summary: "The process has restarted 3 times in 15 minutes. Read its log."
      - alertname: IntervalKvHeapNearLimit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: intervalkv, instance: b, area: heap, severity: warning}
            exp_annotations:
              summary: "Over 85% of the heap stays in use. The process exits when it is exhausted."
      - alertname: IntervalKvRelayDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proxy-intervalkv, instance: c, severity: warning}
            exp_annotations:
              summary: "The gateway or proxy is down, or reaches no node. /ready gives the reason."
