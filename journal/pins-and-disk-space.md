# Pins and disk space

## Problem

A forgotten pin filled the 1.5 GB disks of all nodes under 40 MB/s of overwrites, and full nodes could not log its release.

## Who decides

| Option | Result |
|---|---|
| A replica collects by itself | Not built: replicas would differ, and a later leader could answer from missing rows |
| Free space in heartbeats | Not built: bytes on the busiest path for a rare state |
| The node sends a request to its shards' leaders each second while it is low | Chosen. The leader logs the end of the pin with the new bounds |

A renewal used to create its pin again. Tombstones would need a bound, after which an older pin could still keep the version readable. Now a renewal
needs a pin that is in the table. Expired pins stay there until the collection passes them, so a late renewal works as before.

## Getting the space back

Ending the pin is not enough: the normal retention of 40 s is 1.6 GB at that rate. Refusing writes would let one follower's disk stop a shard, so below half
of the reserve the retention is 3 s. No safety property depends on it. The reserve follows the write rate, not the change of the free space, which
compactions and other programs make erratic.

Three nodes on 1,430 MiB of tmpfs each, 66 MB of rows, 40 MB/s offered for 100 to 120 s, on a machine with a load average of 55 to 85 on 32 cores:

| Values | Reclamation | Lowest free space | Committed |
|---|---|---|---|
| 33 KB | No pacing; blob collection every 2 s | 753 MiB | 40 MB/s |
| 3 KB | Also a base level of 64 MiB, and a level-0 trigger of 2 | **0**: nodes stopped | |
| 3 KB | Instead 512 MiB, a trigger of 1, and writes stop at 3 tables | 499 MiB | 22 MB/s, no error |

The small base level was a wrong guess: it added a level between deletions and their rows, and writes outran the compactions.
In RocksDB 11.8, new options start no compaction before the next flush. Neither a second `setOptions` nor `suggestCompactRange` changed that.

## Review

Seed 920570 failed on `c30e239` with a pin that had "expired early". A paused leader had missed the pin's creation, resumed, and refused its renewal from its own
table, which would have ended a backup. A refusal because of the restore lock had the same defect. Both now wait for a barrier, which a replaced leader cannot commit.

## A minority

One report used to suffice, so [one disk erased a feed](bugs/one-disk-expired-feeds.md). The options were compared by reasoning.

| Option | Result |
|---|---|
| Several samples in a row | One small disk still destroys what two others can hold |
| A majority must report | With one member down, the second fills up and the shard stops. A repair that lacks space waits for ever |
| An unresponsive voter counts as full at once | Beside one disk that stays low, each restart or pause of another node erases the feeds |
| **It counts after 20 s of that state** | Chosen. The reserve covers 60 s of writes. If the short disks alone leave no quorum, the leader acts at once, as before |

The timer starts again in a new leader. That can fill a disk, which costs time and no data. Raft's membership decides, so a learner does not count and a joint configuration does.
