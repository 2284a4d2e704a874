# Liveness with admissions

## Problem

With [admissions](disk-identity.md) and the faults that damage single states, 14 of 15,000 simulator seeds ended without progress.
Any code change alters a seed's trace, so each cause below was checked on the failing build with only the corrected class replaced.

| Cause | Seeds | Correction |
|---|---|---|
| The simulated operator withheld a true confirmation from a node whose logs were intact, because one of its states was damaged | 4 | It considers only the logs |
| It also withheld one from a node whose log was damaged before any of its present replicas existed | 1, in a later sweep | It ignores such damage; `MembershipTest` |
| It also withheld one from a removed machine that had joined again with an empty disk and a new id | 1, in a later sweep | That wipe is no loss of log data; `MembershipTest` |
| A leader without a usable state needed a voter that needed a snapshot | 3 | It transfers the leadership; `StatelessLeaderTest` |
| Only one log had ended the joint membership that removes a dead member, and the other replicas waited for that member's report | 1 | A disk is examined against the voters of the longest log |

## A leader without a usable state

A replica that has lost its state campaigns if its log is the longest. It used to lead until that log was committed. But it cannot send a snapshot,
and after a restart it does not count itself. With 5 replicas, two current followers and two behind its compacted log, it had a responsive quorum and could
never commit. After a unanimous election, the same happened if the majority that may be current included a lagging voter.

| Option | Result |
|---|---|
| Step down after a timeout | Not built. The shard would wait for that timeout, and then for an election timeout |
| Let a follower send the snapshot | Not built. It needs a second transfer protocol, and the shard would not serve during the transfer |
| Send `TimeoutNow` to a voter that has a usable state and the whole log | Chosen. That voter can win the same election, and can send snapshots. No quorum rule changes |

## Second reading of the rules for replaced processes

A leader kept a member's vote floor from the last heartbeat response, but its credential from the last response of any kind. The floor of a replaced
process thus counted for its successor, which had promised nothing. The floor is now forgotten when the credential changes (`ReplacedProcessTest`).

The random Raft test restarts each replaced process, which would hide a healthy process that stops wrongly. It now fails if a process is
replaced although no second one ran at the same time.
