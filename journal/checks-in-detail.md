# The checks of `verify` and of the simulator in detail

The manual groups the checks by promise. These are the single checks and faults at `d24a578f`, and the last run on separate machines.

## `verify`: Guarantees and their checks

| Guarantee | Check | Violation |
|---|---|---|
| An acknowledged commit survives faults that leave a majority of the disks | A new session reads every written key at the end, and gets its last committed write | `LOST_WRITE` |
| | No two commits overwrite the same value | `LOST_UPDATE` |
| A node with an old or empty disk catches up before it votes or answers | All checks, under those faults. No node exits, and all replicas recover within 120 s of a repair | `NODE_FAILURE` |
| Values are returned unchanged | Each value is one that was written to that key | `CORRUPT_VALUE` |
| Aborted and rolled-back writes never appear | The writer of each value that was read has committed | `ABORTED_READ` |
| Writes appear at once, at one version. Reads are repeatable and valid at one common version | One version explains all reads of an attempt, also of one that aborted | `INCONSISTENT_READ` |
| Committed history is serializable | The graph of write-write, write-read, read-write and session dependencies has no cycle | `DEPENDENCY_CYCLE` |
| | Each read of a whole group of accounts or counters adds up to 0 | `WRONG_TOTAL` |
| | No attempt sees more than 2 of a group's 5 slots booked. Bookings insert different keys, so this is write skew | `DOUBLE_BOOKING` |
| Commit versions, write versions and validity ranges are true | Versions rise along each key's writes, no write falls in a reported range, and a commit's reads hold at its version | `WRONG_VERSION` |
| Reads and scans see the transaction's own writes | Compared with the buffered put or delete | `OWN_WRITE_MISSED` |
| Reads include the transaction's own adds, and several adds act as one | If the attempt commits, its read is the sum of its deltas and the counter just below its version | `WRONG_COUNTER` |
| Keys and values may reach their [size limits](../docs/limits.md#sizes), and no more | About every 3 s, a key of 4,096 bytes gets a value of up to 4 MiB. One more byte of either is refused, and the attempt goes on unchanged | `LIMIT_NOT_ENFORCED`, `OWN_WRITE_MISSED` |
| The asynchronous forms behave like the blocking ones | Half of the sessions use them for reads, scans and `commit`, under the same checks | |
| A transaction sees what its session, or its token's session, committed or read | No read is older, and no commit version is lower, than the highest version observed before it began | `SESSION_ORDER` |
| [Real-time order](../docs/guarantees.md#real-time-order) | Each attempt fits above every version that was acknowledged before it began, and the graph with those edges has no cycle. Attempts are exempt while a leader reports that it is not synchronized, which must end within 20 s of each repair | `REAL_TIME_ORDER` |
| Reads are [fresh](../docs/guarantees.md#fresh-reads) and never go back | A read includes each write of its key that any session knew of before the attempt began | `STALE_READ` |
| An outcome can be queried from any session, and never changes | All answers for an attempt agree with each other and with its commit call. The other checks compare them with the data | `OUTCOME_CHANGED`, `OUTCOME_EXPIRED` |
| At most one attempt of `runTransaction` commits | Earlier attempts count as aborted, and a request has at most one commit | `ABORTED_READ`, `DUPLICATE_COMMIT` |
| An idempotent request applies once, and returns its first result | Three calls from random sessions or through the gateway, two of them concurrent, return the one commit's result and version. A later call does not run the body, and other content is refused | `DUPLICATE_COMMIT`, `WRONG_REPLAY` |
| A failed repetition fences earlier attempts | A repetition rolls back between the body and the commit of the first call, and another after all calls have ended. After a definite failure, that attempt or the whole request never commits | `COMMIT_AFTER_FAILURE` |
| Intents affect only speed | A third of the updates and transfers read for update, under the same checks | |
| Counters are exact and keep their bounds | Each read equals the sum of the committed adds, and that sum is in bounds at every version | `WRONG_COUNTER`, `BOUND_EXCEEDED` |
| A reported bound violation or absent counter is true | The counter had such a state at a fresh version at which the attempt's reads hold | `UNJUSTIFIED_REJECTION` |
| Scans have no phantoms | Bookings by paged scans in both directions; a missing row counts as a read of an absent key | `DOUBLE_BOOKING`, `WRONG_VERSION` |
| Scans and enumerations return each row once | No repeated or foreign key; scans keep their order, limit, start, end and prefix | `WRONG_ROWS` |
| A snapshot transaction reads one version and never aborts | All reads hold at `getVersion()`, which respects the session, and are fresh | `WRONG_VERSION`, `STALE_READ`, `SNAPSHOT_ABORTED` |
| A pinned snapshot includes all acknowledged commits, in any session | Its version is at least theirs. Reads and enumerations through parsed tokens and cursors hold at that version | `STALE_READ`, `WRONG_VERSION` |
| Snapshots stay readable | Snapshot transactions for several seconds, and pins of 5 s, once renewed, for 100 s. With `--connect`, where clocks may jump, an expiry is only counted | `SNAPSHOT_EXPIRED` |
| After its pin has ended, a snapshot gives no wrong result | A pin of 5 s is read for 200 s. Each read holds at its version, or is refused as too old | `WRONG_VERSION`, `WRONG_COUNTER` |
| A backup or an export holds all rows at one version, with every commit acknowledged before it, also after `--resume` | Its files are parsed by the [documented formats](../docs/backup.md#json-lines), and checked as one read of every key of the run | `STALE_READ`, `WRONG_VERSION`, `WRONG_ROWS` |
| A restore or an import reproduces those rows in another cluster | The last backup and the last export are each loaded into a new node with 5 shards, whose rows are checked in the same way | The same |
| A [change feed](../docs/feeds.md) has each key's changes in order, and all of them through its watermark | With the backups, a copy from two feeds alone is compared with a pinned snapshot at a watermark every few seconds, and at the end checked like a backup | `WRONG_ROWS`, `WRONG_VERSION` |
| A restore keeps the idempotency keys | Of up to 500 repeated requests, exactly those that committed at or below the backup's version return their first result | `WRONG_REPLAY` |
| The gateway has the guarantees of the client | About 18% of the requests use it, in the same history: reads, scans, writes, adds, retries, rollbacks, snapshot transactions, idempotency keys, tokens and `GetOutcome` | All of the above |
| Replica moves lose nothing. A lost node's replicas are rebuilt, and a removed node exits | All checks, during moves. In a temporary cluster, each step ends within 120 s | `NODE_FAILURE` |
| A move leaves no shard with fewer replicas, or in fewer zones | The cluster map is sampled every 500 ms, and compared with the first one. With `--connect`, where a zone may have no live node, fewer zones are only counted (`shared_zone_count`) | `WRONG_PLACEMENT` |
| The replicas of a shard are equal | `status --verify-replicas` after the final reads. `replica_comparison_count` is 0 if it could not compare them all | `REPLICA_MISMATCH` |
| A shard without its majority refuses requests | No read or commit on it both begins and succeeds during the outage. Temporary cluster only | `SERVED_WITHOUT_MAJORITY` |
| The transactions of dead clients are resolved within seconds | Another session writes their keys within 5 s | `SLOW_RECOVERY` |
| Every call ends within its timeout | With 1 s of slack; a call that never returns counts too | `TIMEOUT_EXCEEDED` |
| Calls fail only as documented | Any other exception, or a wrong result or attempt count of `runTransaction` | `UNDOCUMENTED_BEHAVIOR` |

Time limits exclude intervals of over 250 ms in which the recording process did not run (`recorder_stall_ms`). The 5 s start
again whenever other keys of the same partitions cannot be written either, or a reachable replica has no leader.

## `verify`: What other tests check

| Not checked by this command | Checked by |
|---|---|
| Abort ratios, latency, and recovery at 1,000 client deaths a minute | [`bench reservation`](../docs/benchmarks.md) |
| The size and key count of a transaction; its 30 s | `ReadTest`, `CommitTest` |
| Retention of outcomes and idempotency keys for 24 hours | `ShardRetentionTest` |
| `runTransactionAsync`; 5 replicas per shard | The [simulator](../docs/simulation.md) |
| The key and diagnostic commands | `ClientCommandsTest`, `DiagnosticsCommandTest` |
| An interrupted `restore` or `import`, and damaged input | `TransferCommandsTest` |
| The gateway's limits; its exit after SIGTERM | `GatewayLimitsTest`; `GatewayCommandTest` |
| Roles, certificate rotation, and the absence of values from logs | `TlsCommandsTest`, `TlsConnectionTest`, `ValueRedactionTest` |
| `drain --cancel`, and the refusals of `node` | `NodeCommandTest` |
| Corrupt and full disks | `DiskFaultTest`, `DiskFaultProcessTest` |
| TLS, power loss and clock jumps in a temporary cluster. A killed process keeps its unsynced writes | `verify --connect` on a cluster with TLS, or beside those faults |

## `verify`: The run

A warm-up runs up to 100 requests, one at a time and for at most 10 s. They are checked like all others.

Eight sessions with eight threads each then run the workloads on few keys. A fifth of the requests carry another session's token.
Some have timeouts of 1 to 11 ms, and some commit while another session queries their outcome, so unknown outcomes and
aborts by recovery occur even without faults. Two thirds of the unknown outcomes are queried at once, by two threads; all are
queried in the final phase, as is a sample of the known ones.

Each value holds the id of the attempt that wrote it. Where every write of a key follows a read of it, those ids give the order
of the writes, as the elements of an appended list would, and the reported versions are checked against it. Keys with blind
writes, deletes or adds are ordered by commit version, and each read is checked against that order.

In both modes, clients die in mid-commit, one at a time: a child process gets SIGKILL, or SIGSTOP and later SIGCONT, or a session
is closed. The gateway, a child process, gets SIGKILL every 10 to 30 s. Every second backup and export gets SIGKILL after 1 to 6 s, and is
resumed. A temporary cluster also gets these faults, one at a time and each once before any repeats:

| Target | Faults |
|---|---|
| One node | Kill; SIGTERM; pause; cut off from the other nodes; inbound or outbound traffic blocked; traffic from other nodes delayed by 8 ms; syncs delayed by 300 ms |
| One node or a shard's majority | A pause of over 5 s, which restarts them |
| A shard's majority | Kill; pause; cut off from the other nodes |
| All nodes | Kill, which also precedes the final phase. Pause and kill, after which one stays down until the disks that `status` names are confirmed, without `--accept-data-loss`, and all shards serve |
| One disk | Erased; replaced by an older copy; absent for one start; erased, or rolled back in place, while one other replica lags and the third is down |
| Two disks | Absent for one start; one or two flipped bits in a random table or blob file of each, once they have one |
| One node beside an unreachable zone | SIGTERM, kill and a long pause, after each of which all shards must serve without a confirmation; a rollback of commits that the third member has not seen; a clone |
| One machine | Replaced while it is paused, by one with an empty or a cloned volume. It then resumes, and each of the two runs with only one other replica |

After every fifth fault, up to four times, a new node joins and replaces a member of its zone. In turn, that member is drained
while some node is killed and restarted, or it is lost for good and its replicas are rebuilt after 20 s. It is then removed.

The final phase retries for up to 5 minutes until it has all outcomes and all keys. It then compares the replicas, and runs
the restore and the import. During the load, only key names and the ids of outcomes and idempotent requests
stay in memory. The check then loads the whole record. A record of 213,000 attempts took 23 MB on disk, and was
checked in 10 s with a heap of 220 MiB on a busy 32-core machine. The launcher lets the heap grow to half of the memory.

## `verify`: Result on separate machines

Commit `1b2867f` passed `verify --connect NODES --backups --seconds 1230` in one run, on 9 virtual machines with 2 cores each, in
3 zones, and one client machine with 4 cores. The servers ran with `--shards 36 --rebuild-delay 20 --snapshot-mib-per-second 1`.

| Recorded | Count |
|---|---|
| Commits; of those, through the gateway | 354,771; 52,982 |
| Unknown outcomes, all resolved | 12,467 |
| Client deaths; longest recovery | 405; 0.6 s |
| Backups; exports | 16; 16, and the last of each was loaded into a new node |

There were 17 drains and 100 faults, drawn at random. At the end, the replicas of all shards were equal.

| Target | Faults |
|---|---|
| One node | Power loss; pause; cut off in both directions or one; a disk with 20 operations/s; 25% packet loss; a clock jump of 1 h and back |
| One disk of the first zone | Erased; absent for one start; rolled back in place; cloned, with both processes running |
| One zone | Power loss; 8 ms of delay in one direction |
| All nodes of two zones | One or two flipped bits in a table or blob file |
| All nodes | Power loss; split into three groups; a clock jump of 45 s and back |

## Simulator: One run

1. The seed draws the cluster: 3 to 6 nodes with 1 to 3 loops, 1 to 5 shards with 3 or 5 replicas, and latencies. Log segments,
   caches, snapshot chunks and retention periods are so small that truncation, snapshots, eviction, garbage collection and the
   expiry of outcomes happen within seconds.
2. For 3 to 10 s, 2 to 5 clients run transactions on 3 to 40 keys under a random subset of the faults. In a quarter of the
   seeds this begins before the cluster has formed. In seed 129 and every 11th after it, one client also gets 1,000 to 2,000
   transactions per second and a slow CPU for 3 s, so that its session can [shed load](../docs/flow-control.md). In seed 261 and every 15th after it, the nodes
   are [upgraded](../docs/operations.md#upgrade), rolled back, upgraded again and finalized meanwhile, with clients of both releases. In seed 503 and every 16th after it, the clients also follow a [change feed](../docs/feeds.md).
   In each even seed from 2,000,000, a changing minority of one shard is unreachable at all times, while the other members restart, are rolled back or are cloned.
3. The faults stop, and the cluster must recover. It gets a new node for each one whose replicas have nowhere to go.
   Each wait for progress is limited to 60 simulated seconds.

The clients use the public asynchronous API. In half of the seeds, adds, scans or intents dominate the mix.

| Feature | What the clients do |
|---|---|
| Transactions | Reads in several steps, blind writes, a value whose commit needs a reservation, deletes, read-modify-writes, write skew patterns, slow transactions, rollbacks, `runTransaction`, session tokens of other clients, chains of three sessions that only real time orders |
| Outcomes | `getOutcome` from any client before, during and long after a commit |
| Intents | Reads for update beside plain ones, in orders that deadlock; slow and dead owners |
| Counters | Adds near their bounds and near the limits of `long`, racing with reads, puts, deletes and type changes |
| Scans | Bounds, limits, both directions and paging, over own writes, counters, inserts and deletes |
| Snapshots | Snapshot transactions; pins that any client reads, enumerates, renews or releases, or that expire |
| Idempotency keys | Concurrent and late repetitions from several clients, also with other request bytes and after expiry |

## Simulator: Faults

| Target | Faults |
|---|---|
| Frames | Loss, duplication, reordering with delays up to 5 s, connection resets |
| Links | Symmetric and one-way partitions that drop or delay frames; one broken link; a slow link; a delay in one direction |
| Nodes | Power loss of one, several or all nodes, also inside a file operation; kills that keep the page cache; graceful stops; overloaded loops; restarts with other loop counts; pauses of one loop, or of processes, also so long that they restart |
| Disks | Lost and torn unsynced writes; slow disks; low free space; failed syncs; full disks. For at most a minority of the replicas at a time: wiped disks, restored copies of all or some directories, emptied logs and states, and corrupted bytes, also in running nodes and in the states of different shards on several nodes, with crashes during the recovery; volume rollbacks and damaged last batches |
| Identity | A second machine with a node's address, on an empty disk or a clone, with a partition between the two. Starts without the volume, of one node or of a majority, and its return. The simulated operator confirms a disk only if `status` would ask for it, and in good faith, which includes a corrupt disk; after the last fault, only while a machine is down |
| Membership | In half of the seeds: joins up to 9 nodes, drains and their cancellation, removals, permanent losses, and removed nodes that return with their own, an old or an empty disk. Members restart with unchanged flags or with flags that name no other node, and `init` is repeated. In half of all seeds, the rebuild delay is so short that other faults move replicas. Further faults strike the sender or the receiver of an uncommitted membership entry, and either side of a leadership transfer |
| Clocks | A constant skew of up to 10 minutes, and oscillators that are wrong by 150 ppm; jumps up to 1 s on all nodes; jumps up to 8 hours on one machine at a time; forward jumps up to a century on several or all nodes |
| Clients | Pauses; death by close or by silence while sending prepares, awaiting votes or sending the decision |

Not simulated: RocksDB's files.

## Simulator: Checks

| When | Check | Class |
|---|---|---|
| Always | No process throws; client calls fail only with documented exceptions | `SimulatedProcess`, `WorkloadSession` |
| Each read | It shows the transaction's own writes; a page is ordered and inside its range and limit | `ReadRecorder` |
| Each snapshot read | It does not abort; a pin does not expire early, unless low disk space has ended it | `WorkloadSession`, `PinScenario` |
| Each watermark of a feed | A copy from the feed matches the history, also before each change, and a snapshot | `FeedScenario` |
| Each frame | A shard reports one vote per id, and none after a rejection; all decisions agree and follow from the votes | `ProtocolObserver` |
| In an upgrade | No shard logs the new format before it is active, and by then the old release refuses each member's directory | `UpgradeChecker` |
| Every 700 ms | Replicas have equal checksums at equal applied indexes | `ReplicaComparator` |
| Every 50 ms | An epoch has one map; a change keeps each shard's replica count and zones | `MapChecker` |
| After the faults | No move is left or due; lost, draining and removed nodes have no replica; each node runs and stores exactly the replicas of the latest map | `PlacementConvergence` |
| After the faults | Every client commits, all calls return, no vote stays undecided, and all replicas reach one checksum | `Simulation` |
| After the faults | One transaction can write all keys, so no hold or waiter is left | `Workload` |
| At the end | No write or add committed inside a validity range that a read or scan reply promised, and none was voted at or below an earlier promise | `ProtocolObserver` |
| At the end | The history, with a final read of all keys, passes the history checker; `runTransaction` committed at most one attempt | `HistoryRecorder` |
| At the end | An idempotency key commits once per retention period, and a replay has the result and version of that commit. No earlier attempt commits after a failed repetition | `HistoryRecorder` |
| At the end | Outcomes and idempotency rows last for their retention in true simulated time | `RetentionChecker` |
| At the end | No timer, connection or field keeps an ended term, replica, snapshot or router in the heap | `LeakChecker` |

The frames settle attempts whose client never learned the outcome. The exception is an attempt on a single shard whose vote
was never sent and whose outcome has expired. Reads of its writes, and the values of the counters that it changes, are not
checked; `check.unsettled_attempts` counts it.

[The journal](rule-removal.md) lists which check detects the removal of each protocol rule.

## Simulator: History checker

`io.intervalkv.history.HistoryChecker` checks what clients saw, in O(n log n) time. The benchmark uses it too. A
scan counts as a read of each key in its range that any transaction wrote, so a phantom is a wrong read of an absent key. The
adds of one version count as one write of their sum.

| Violation | Meaning |
|---|---|
| `UNCOMMITTED_READ` | No committed transaction wrote that value at that version |
| `DUPLICATE_VERSION` | Two writes of one key share a version |
| `NOT_SERIALIZABLE` | A committed transaction did not read the latest write below its commit version |
| `INCONSISTENT_READS` | The reads of a read-only, aborted or unfinished transaction have no common version, or differ from those at its snapshot's version |
| `SESSION_ORDER` | A transaction is ordered before one that its session, or its token's session, had finished |
| `REAL_TIME_ORDER` | A transaction is ordered before an earlier [acknowledgement](../docs/guarantees.md#real-time-order); checked except while a leader is not synchronized |
| `STALE_READ` | A read is not [fresh](../docs/guarantees.md#fresh-reads); needs one clock for all sessions |
| `OUTCOME_CHANGED` | Two reports of one attempt's outcome differ |
| `BOUND_EXCEEDED` | A committed add found no counter, or exceeds its bounds in some order of the adds of its version |
| `FALSE_ADD_FAILURE` | A reported failure of an add holds at no version of the transaction's reads |
| `STALE_PIN` | A pin is below a commit that was acknowledged before its creation |

Commit `1b2867f` passed the 100,000 seeds from 1,800,001. A seed took about 0.2 CPU-seconds after warm-up (3,000 seeds on 14 threads of a shared 32-core machine).

## The independent check of 0.3.0

A model that wrote none of the product listed the promises, recorded the clients' requests and answers on real processes, and checked the records with a checker that is not the product's.

| Build | Run | Commits | Faults | Violations |
|---|---|---|---|---|
| `9073c756` | 1,201 s on 9 nodes, with TLS, a proxy, two gateways, a feed and a continuous backup | 7,934,831 | About 50, of 36 kinds | 0 |
| `8f3bb184`, with two later fixes | 398 s on 6 nodes, at a low rate | 124,155 | 13 | 0 |

The best 120 consecutive seconds had 22,433 commits a second. The volumes were images in memory, so the latencies say nothing. The checker detected 19 of 19 mutations of the second record.
It accepts a snapshot with a low version if all its rows are unchanged, and one commit of a call that reported the placeholder id.
Not covered: restores, S3, upgrades, full disks, damaged tables, clones, five replicas, the language packages, and faults during a repair in place.
