# Journal

Each file records one design decision: the problem, every option with its figures, and the failures and wrong guesses. The files describe the code
of their time; [the manual](../README.md#documentation) describes the present. [bugs/](bugs) has one file for each single bug.

## Transactions

- [Who picks the version, and what happens when the picker dies](who-picks-the-version.md)
- [Reads without leases](reads-without-leases.md)
- [Read-only participants without a vote](read-only-participants.md)
- [Order between sessions](real-time-order.md)
- [One cluster time with measured bounds](cluster-time.md)
- [Fresh snapshots without clocks](fresh-snapshots.md)
- [Real-time order without the reference](holdover.md)
- [Rules for scans, counters and intents](scans-counters-intents.md)
- [Hot keys](hot-keys.md)
- [Intents without hints](tentative-intents.md)
- [Waits behind contended keys at the customer's peak](contended-handover.md)
- [Leases and recovery delays from observed progress](upload-progress.md)
- [Answers that cannot become false](settling-requests.md)
- [Retention by elapsed time](retention-by-elapsed-time.md)
- [The layers of a shard](shard-layers.md)

## Replication and failover

- [The Raft core](raft-choice.md)
- [Failure detection and slow leaders](failure-detection.md)
- [The gain of each failover rule](failover-rules.md)
- [Cheap transfers, and leaders that follow health](leadership-by-health.md)
- [Gathered leaders that spread under overload](gathered-leaders-overload.md)
- [Leaders on the fastest machines](machine-speed.md)
- [Restarting nodes within the latency limits](rolling-restart.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Keeping commits out of an outage](outage-reports.md)
- [Background traffic](background-traffic.md)
- [No forced reconfiguration of a shard that lost its majority](lost-majority.md)

## Formation and membership

- [Cluster formation, placement and failure detection](cluster-formation.md)
- [Forming a cluster only through `init`](init.md)
- [A cluster's identity comes from the configuration](cluster-identity.md)
- [Membership: moving replicas online](membership.md)
- [How routers learn a new cluster map](map-refresh.md)
- [More loops on an existing data directory](loop-count.md)

## Disks and their faults

- [Old, corrupt and full disks](old-disks.md)
- [A member is a disk and a process](disk-identity.md)
- [A restart while another zone is down](restart-during-outage.md)
- [A confirmation starts a new history](history-numbers.md)
- [Losses around restarts that remain](remaining-loss-cases.md)
- [Liveness with admissions](admission-liveness.md)
- [A machine that was restored with its memory kept its vote](memory-restore.md)
- [A damaged log tail looked like a torn write](damaged-log-tail.md)
- [Damaged replicas](damaged-replicas.md)
- [Repair in place](repair-in-place.md)
- [The catch-up of a follower](catch-up.md)
- [Pins and disk space](pins-and-disk-space.md)
- [One disk budget](disk-budget.md)
- [Holding 2 TB](two-terabytes.md)
- [Rows of idempotency keys](idempotency-rows.md)

## Storage

- [Write-ahead log](write-ahead-log.md)
- [Fewer bytes per commit](log-compression.md)
- [Storage layout of the applied state](storage-layout.md)
- [Latency spikes from the state's background work](latency-spikes.md)
- [Real-time priority for the threads on a request's path](real-time-threads.md)
- [A filter of existing keys](key-filter.md)
- [Scans over deleted rows and old versions](deleted-ranges.md)
- [Large values beside small transactions](large-values.md)
- [Write stalls in a bulk load](bulk-loads.md)
- [One memory bound per node](memory-bound.md)
- [Timers that end with their owner](timer-scopes.md)

## Clients and overload

- [Admission control](overload.md)
- [Admission in the nodes](node-admission.md)
- [The signals of admission and saturation](admission-signals.md)
- [One limiter in the session](session-limiter.md)
- [800 blocking sessions never recovered from a burst](burst-of-blocking-sessions.md)
- [The cost of an almost idle blocking session](blocking-sessions.md)
- [What a commit costs a client machine](client-cache-misses.md)
- [Two threads in one session, and a stack overflow inside the client](client-thread-confinement.md)
- [The client's packages](client-packages.md)
- [Only the future of a call can roll it back](composed-stage-timeouts.md)
- [One socket per pair of processes, and the proxy](multiplexing.md)
- [Budgets for connections and shards](connection-budgets.md)
- [The gateway: who retries a transaction](gateway.md)
- [Grants per namespace](grants.md)
- [The Python and Node.js packages](language-packages.md)

## Speed

- [Roofline of a reservation](roofline.md)
- [The baseline](baseline.md)
- [150,000 reservations a second on 90 servers](full-scale.md)
- [The customer's peak with gathered leaders](customer-peak.md)
- [Where the time goes at full scale](time-budget.md)
- [Pacing packets and syncs](pacing.md)
- [Polling for requests between rounds](request-polling.md)
- [Costs that follow the load](rounds.md)
- [Loops that share a thread, and one packet per round](shared-threads.md)
- [The leader's memory, and proposal rounds](leader-memory-and-rounds.md)
- [Cache misses on a shard's leader](leader-cache-misses.md)
- [What every replica does for an entry](replica-path.md)
- [Allocation and cache misses on the servers](server-allocation.md)
- [The garbage collector of nodes](garbage-collector.md)
- [Compilation at startup and after a failover](warm-up.md)
- [The cost of the fixes after `54dd0cf3`](cost-of-correctness-fixes.md)
- [What release 0.2.0 fixed and changed](release-0.2.0.md)

## Operations

- [Backup, restore, export and import](backup.md)
- [Completing or abandoning a backup](backup-outcome.md)
- [Change feed](change-feed.md)
- [Rows that expire](row-ttl.md)
- [Continuous backup and point-in-time restore](continuous-backup.md)
- [Locking a cluster for a restore, and protecting rows from an import](restore-lock.md)
- [Mutual TLS](tls.md)
- [Attributing load, and probing gateways and proxies](load-attribution.md)
- [Certificate checks and the role `monitor`](certificate-checks.md)
- [Observability](observability.md)
- [The latency budget](latency-budget.md)
- [Separating the product from the tools](product-and-tools.md)
- [Library audit](library-audit.md)

## Benchmarks and tests

- [The load generator at scale](load-generator.md)
- [The report page and single calls](benchmark-report.md)
- [Peers: PostgreSQL and FoundationDB](peers.md)
- [Measurements of earlier builds](earlier-measurements.md)
- [Runs on separate machines](runs-on-separate-machines.md)
- [The recorded check at full size](recorded-check-at-full-size.md)
- [Simulator and history checker](simulation.md)
- [Which check detects a missing rule](rule-removal.md)
- [Fuzzing](fuzzing.md)
- [The checks of `verify` and of the simulator in detail](checks-in-detail.md)
- [Review of consensus, the log and the node runtime](safety-review.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [Running the tests in parallel](test-parallelism.md)
- [A CI that does not fail by chance](ci-schedule.md)
- [Independent tests before 0.4.0](tests-before-0.4.0.md)
- [The testers' scripts on one quiet machine](reproduction-runs.md)
- [Repetitions of the tests with real threads, sockets or processes](test-repetitions.md)
