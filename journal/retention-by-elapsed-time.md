# Retention by elapsed time

Outcomes and idempotency rows expired by the cluster time. Two wrong clocks move it for all shards, and it never goes back, so one jump of a day dropped
every record. The old tests showed it: they reached the expiry by setting the clock.

| Option | Result |
|---|---|
| Limit the rate of the cluster time | After a real outage of a day, versions would lag the clocks for long. A restart cannot tell that from a jump |
| The leader's uptime | Nothing expires if leaders change daily |
| An elapsed time in each record | 8 more bytes on an outcome of 17 to 25, a new format, and none in the records of 0.1.0 |
| One elapsed time per shard, and samples that map it to the GC version and the watermark | Chosen. No record changes |

Each leader adds the time of its own term, from its monotonic clock, to the entry that it logs every 2 s anyway: 9 bytes. Time without a leader is not counted, so
records can only live longer. A shard of 0.1.0 starts at 0, so its records get a full period from the upgrade. Restored rows have new versions.

Sampling the cluster time would be wrong: a vote that is undecided for hours commits at an old version. No commit is below the GC version, and no id below the
watermark is undecided. The price is that a pin or an unavailable shard delays the start of the period.

32 samples per period keep records 3% longer and add 1.6 KB to the header (calculated). They are logged only when they change, about twice in 45 minutes.

The cluster time must agree as well. That protects against a monotonic clock that runs fast.

## What the simulator found

With forward jumps on several nodes, and the new rule removed, `RetentionChecker` failed 15 of 250 seeds. The fault also exposed two other defects:

| Defect | Seeds | Fix |
|---|---|---|
| A jump ended every pin | 22 of 600 | A pin expires by elapsed time. The sign of its stored expiry tells it from a pin of 0.1.0, so the format is unchanged |
| A jump of 35 ms gave a pin a version 92 years ahead that no entry recorded. All shards then refused its session | 1 of 250 | The pin logs a barrier, from which the cluster time follows. A version from an undecided vote gets one too, if it is beyond the permitted lead |

Afterwards 1,500 seeds passed, and 2,000 more in which a third of all faults were such jumps.
