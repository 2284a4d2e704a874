# A full disk raised no critical alert

**Found by** a run with Prometheus, after an independent tester had asked whether full and hung disks raise alerts.

| Fault on one of three nodes | Alerts |
|---|---|
| Full disk | `NodeDown` after 1 minute, `DiskSpaceLow` and `PeersUnresponsive` after 5. The critical `DiskReserveNear` was missing |
| Every sync hangs | `DiskSlow` after 5 minutes, and `ShardsDegraded` after 6 |

**Cause.** A stopped node answers `/metrics`, but reports no reserve, so the alert ended when the disk was full.

**Fix.** The rule uses the last reserve of a day. It also fires for a stopped node with under 256 MiB free.

**Test.** `alerts-test.yml`, which fails without the fix.

**Cost.** None was measured.
