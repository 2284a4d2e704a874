# Losses around restarts that remain

Each documented loss or wrong answer that concerns confirmations, restarts, restored memory, log tails or a cluster's identity was examined again. A case has no fix if the nodes
that can act have the same memory, files and messages in a second run, in which the product promises the opposite action.

## Fixed

| Case | Fix |
|---|---|
| A member returns with its disk after a false or lossy confirmation | [History numbers](history-numbers.md) |
| A feed cursor is kept across such a confirmation | It [expires](change-feed.md) if it has read a lost change |
| Stopping the nodes in turn, and starting two, needed `--accept-data-loss` | [A plain confirmation](bugs/absent-witness-masks-damaged-tail.md) |
| With one replica, a power loss and a damaged last batch | [It is detected](bugs/only-replica-drops-damaged-batch.md) |
| A power loss during the correction of a log bit | [A copy is corrected](bugs/bit-correction-in-place.md) |

## No fix is possible

| Case | The second run, and what it demands |
|---|---|
| A false confirmation, or `--accept-data-loss`, loses what only unreachable members hold | The commit never reached the confirmed disk, or its write was torn and not acknowledged. The operator has asked to serve. Once the holder returns, its commits may conflict with later ones, and both cannot be kept |
| `status` can miss a rollback by only the last batch | The holder learns that position in a message, and lost it with its power. It does log the committed entries that it discards, if it still knows them as committed |
| A disk reports a sync without performing it | That is a rollback, which is tolerated on a minority. On a majority, the same files result if the commit was never sent |
| A majority is rolled back, cloned or corrupt, and no peer remembers more; or the only replica is | The cluster stopped at that earlier state, and must start |
| A clone or a replaced witness keeps running, and a second disk is rolled back | Two of three members are then faulty. The witness sees only a clean stop and start of the other, [in which it must fence](restart-during-outage.md#wrong-guesses) |
| Memory is restored, no clock shows it, and the commit's other holder is unreachable | The holder died before the commit, and the survivors [must fail over](memory-restore.md#what-is-impossible). Only the hypervisor knows more. Reading its generation id would be a new feature, and not every hypervisor has one |
| Without `cluster-id`, two clusters both have every configured address | Only the answering cluster exists, and the client or the empty node [must use it](cluster-identity.md). Requiring the id would refuse every connect string that lacks one |
| `init` runs on emptied initial nodes that no later member has reached | It is the [first start](init.md), and must form a cluster |
| A log from before 0.2.0 has lost its last header | That release never wrote the batch. Its files have no record of their end |
| An earlier release has miscorrected an entry | A client wrote that value. Where replicas differ, `status --verify-replicas` shows it, but no copy proves which is right |

## Left to a new feature

The loss of two of three disks needs a [forced recovery](lost-majority.md) from the third.
