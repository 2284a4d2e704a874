# What release 0.2.0 fixed and changed

This is the full list from its changelog. Later releases have replaced some of these mechanisms.

## Fixes

Each has a file in [the journal](bugs/). Together they [cost](cost-of-correctness-fixes.md) about 11% more server CPU and 30% more client CPU per commit. At 40,000 commits a second, the commit p99 rose from 13 to 21 ms, and to 95 ms in one run of three.

| Area | What could happen | Cost of the fix |
|---|---|---|
| State | A damaged `MANIFEST` lost rows or deleted tables. Evicting a deleted range hid rows from scans, validation and backups. Interrupted copies and one lost disk lost a shard | State format 5. Each start verifies each database |
| Log | A damaged tail, a torn sector or a machine restored with its memory lost a commit. A damaged or torn sector in a large entry was taken for a flipped bit, and a corrupt value was served. A replay exceeded the heap, and a leaderless shard filled the disk. A destroyed batch stopped unaffected shards | Batches have a second checksum, list the shards of their predecessor, and are aligned to 4 KiB, so a returning node needs a copy sooner. A suspended machine restarts its node. A flipped bit in a large log entry of an earlier release causes a rebuild, if there are three replicas |
| Java client | A call reported a failure and committed: on the common pool, after `thenCompose` or `allOf`, or after a repetition's definite failure. `orTimeout` corrupted a value in a `connectOnLoop` session. One call's error closed the session. Calls beyond the rate of a session's thread outlasted their timeouts and exhausted the heap. Hundreds of concurrent dependent reads timed out. Callbacks of idempotent calls got their exception inside a `CompletionException` | A blocking call wakes the client's thread, and the common pool adds no threads for it. A saturated session refuses calls with `DatabaseOverloadedException` |
| Clocks | One clock's jump or slew, an invalid token or a late request caused double commits, stale snapshots or a lost pin renewal | One more round trip for pins, membership changes and the first blind write after 10 idle seconds. The wait for real-time order is 1/7 longer |
| Outages | One unavailable shard exhausted the heap of healthy nodes, stopped their recovery, throttled their reads, and filled gateways. One broken link kept a dead client's keys held, and moved replicas without end. A node behind an inbound firewall was never rebuilt, or led shards that no client reached. A restart beside a snapshot install stopped a shard. Hung disks were reported as healthy. A proxy lost a cluster whose nodes were replaced | Beyond a budget, commits take one more round trip, and those that would wait for the shard abort with `SHARD_UNAVAILABLE`. A gateway can have twice `--max-calls` open calls. A new alert reports broken links |
| Memory | Long keys, large reads, intents and cancelled calls ended nodes or gateways | Reads of over 32 KiB bypass the row cache. Index blocks can be evicted |
| Repairs | Copies restarted after each leader change, filled all disks, or failed on a long key. A move waited for a hung, slow, damaged or unreachable target, and blocked other rebuilds and snapshots. A flipped bit stopped compactions until the disk was full. A node restarted endlessly after a full disk, and deleted rows kept their space. A returning node filled its disk with outdated rows, and a repair with its copy. A flush without a free file descriptor restarted the node | All voters retain their log during a copy, while they have space. A new replica waits for free space. A rebuild starts 3 s later. Reload the alert rules, which use the new counter `damage_detections` |
| Overload | Leaders gathered on one node, and spread too late. Bursts, bulk loads and short timeouts caused elections and unknown outcomes, and sessions did not recover from a burst. Scans and large reads starved behind newer ones | Snapshot reads, enumerations and retries before a second conflict can be refused too. Blind writes have a slow start. Large reads beyond the capacity have a higher median latency. An overloaded gateway delays its refusals by up to 5 s. Equally healthy nodes share the leaders. The effect on the latency of separate machines is not measured |
| TLS | A certificate that was renewed in time was refused. Stalled handshakes closed new connections | The gateway and the metrics port resume no session |
| Tools | A resumed import kept superseded lines, and `--resume` reported the completion of an earlier run. An archive that was extracted over another release loaded its jars. `restore --abandon` failed on almost full disks. Exit codes misreported writes, and rate limits were ignored. The Node.js example read a counter as absent and ignored renewed certificates, and its `close` hid an unknown outcome. It also returned to a partitioned gateway | An import that 0.1.0 started resumes only with `--overwrite`. After a completion, `import --resume` compares all rows, and exits with 3 if one differs. The archive's jars are in `lib/VERSION/`. Commands start more slowly |

## Changes

- Nodes reach their full speed sooner, and have shorter collector pauses. `cluster start` uses more cores, maps up to a twelfth of the memory at startup, and accepts a higher `--loops`.
- A node runs one event loop per 2 cores instead of 4, and [spreads the replicas](../docs/operations.md#use-more-cores) of an existing data directory over them. `--loops` with the former count prevents that.
- On separate machines, [leaders leave unhealthy nodes](../docs/failover.md#which-node-leads), so leader counts and CPU use can differ between nodes. Planned transfers abort no transaction.
- Servers and busy sessions use about a quarter less CPU per transaction, and servers allocate less than half as much memory.
- **Overload.** The nodes decide [admission](../docs/flow-control.md#overload), for all sessions together. A waiting transaction is refused after 3/4 of its timeout, or sooner while its session's backlog grows.
- A session learns of a new node at once. After a clock step, a transaction's read waits for a lagging shard instead of aborting.
- **Cluster identity.** A node with an empty directory rejoins its cluster with unchanged flags, never forms another, and does not keep the id of a removed node. Clients and
  joining nodes refuse addresses of two clusters, and a [connect string](../docs/cli.md#connect-strings) can name the `cluster-id`. More `replicas` than initial nodes are refused.
- **Disk identity.** A replaced machine that resumes, or a cloned volume, no longer shares a vote. A start without the data volume no longer invalidates it.
- **Damaged disks.** Only the [damaged replicas](../docs/disk-faults.md#damaged-files) of a node are rebuilt; they have the new role `damaged`. A background scrub finds latent damage.
  An emptied log is detected, and a node whose data directory disappears exits.
- **Order.** Transactions have [real-time order](../docs/guarantees.md#real-time-order) while the nodes' clocks agree within `--max-clock-skew-micros`. A session keeps every token
  that it is given. A gateway snapshot without a token is fresh on every key.
- **Idempotency keys.** After a definite failure of a call, no earlier attempt can commit. Keys and outcomes no longer expire early after a clock jump.
- **Java client.** `cancel`, `complete` and `orTimeout` of a [future](../docs/api.md#asynchronous-forms) roll its transaction back, or report that they could not. A wait on the client's
  thread fails instead of deadlocking. The intents of a blocked body expire within 300 ms, and a checked exception releases them.
- **Contention.** After a conflict, a session [claims the plain reads](../docs/api.md#contended-keys) that it will probably write, so they abort far less often. Their `validThrough` is then
  that of a read for update. Long transactions that read the same keys no longer wait for each other.
- **Restore.** Nodes refuse applications during a [restore](../docs/backup.md#backup-and-restore), and `status` then exits with 4.
- **Scans** skip [deleted rows](../docs/storage.md#deleted-ranges), so the head of a queue takes milliseconds. Reverse scans of small rows are twice as fast. 0.1.0 cannot open the upgraded state.
- **Bulk loads** slow down instead of timing out when compaction falls behind. A gateway has one loop per 8 cores by default; `--loops` sets more.
- **Pins.** `pins list` and `pins release` are new. Pins [end before a disk is full](../docs/operations.md#disk-space).
- **Connections.** [`intervalkv proxy`](../docs/proxy.md) merges the traffic of a machine's sessions. A session needs one connection per node, and idle ones hold no buffers. Nodes and
  gateways refuse connections beyond their memory and open files. A node that returns with another IP address is reached at once.
- **Processes.** A blocked log no longer stops a node or a gateway. A new node refuses more shards than its memory holds. A JVM that cannot start exits with 3.
- **Monitoring.** `status`, metrics and alerts show pins, low disk space, damaged files, restores and unconfirmed disks. `status` warns if three or more nodes tolerate no failure, and of a running node that is marked as down.
- **Certificates.** `certificates check` and the expiry metric cover intermediates and the authority. Open connections end when a chain expires. The warm-up uses the node's TLS directory.
- **Gateway.** It refuses expired certificates in resumed sessions, reloads its TLS directory, accepts `grpc-encoding: identity`, and frees unread responses after their timeout.
  The Node.js example fails over from a paused gateway.
- **Checks.** `verify` and `simulate` check real-time order and the fences of idempotent requests. `bench reservation` has `--sessions`, `--blocking` and `--proxy`.
