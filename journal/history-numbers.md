# A confirmation starts a new history

## Problem

A confirmed disk may have forgotten committed entries, and the terms in which they were written. The shard then reused those terms and indexes. Independent tests on real
processes showed what a returning member did with the old ones: it [won an election and erased later commits](bugs/returning-member-discards-later-commits.md),
[stopped both healthy nodes](bugs/returning-member-stops-healthy-nodes.md), and [kept discarded state through its repair](bugs/repair-trusts-discarded-history.md).
Every rule of Raft assumes that a term and an index name one entry.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| A count of confirmations in the membership, and in each message | It needs a new format, so a cluster that has not finalized stays exposed. Two sides of a partition count to the same number. Each comparison of positions, also in the log's recovery, needs a third field |
| The confirmation adds a large constant to the term | Two independent confirmations reach the same term |
| The returning member deletes its replica, and joins as an empty one | It forgets its vote and its admission. Beside one more failure, the shard would stop although that member has lost nothing of the new history |
| **The number is the high bits of the term** | It is replicated with each entry, and every existing comparison checks it. No encoding changes |

A term has 32 bits of wall-clock seconds, 11 random bits and 20 bits that count elections. The first two parts are the history number; it is 0 until the first confirmation.

## Rules

| Rule | Reason |
|---|---|
| A confirmation enters a term of a new number | The confirmed process counts for no earlier leader, and the new entries beat all forgotten ones in elections |
| An election draws another number if a confirmed process supports it, or if the candidate's log has no entry of the present one | So one election starts each history, and all logs with that number descend from it. A member of an old history can learn the new term, but cannot write with its number |
| A follower whose committed entry of an earlier history contradicts the leader's log takes a snapshot, also an earlier one, and resets its log | It keeps its term and vote, and counts again at once |
| The leader probes such a follower no lower than its commit index | Only there can the follower compare |
| A snapshot deletes all rows and outcomes of a state from an earlier history | A repair skips outcomes by index, and compares no values |
| A repair takes chunks only from a source in the history of its own log | The returning member is complete by its own account |
| Another history's log stops a process only if it names the direct successor of its admission | Indexes show nothing across histories. For any other admission the process recovers again, because its own was discarded |
| A new history resets the secured index, and a reset of the log lowers its flushed index | Both would otherwise release entries that reuse those indexes |
| The position that peers remember of a confirmed log rises to the history number | The returning member remembers the lost, higher one, and would call that disk old at its next start |
| A leader whose membership is behind the map [repeats the move](bugs/confirmation-discards-completed-move.md) | The map outlives a discarded log on the other nodes |
| A node refuses a map that undoes the moves of one of its shards, and the leader corrects it | See [below](#discarded-moves) |
| A member that knows of a commit in a history supports no log of an earlier one, and passes that on with the term | See [below](#the-earlier-history-has-a-majority) |
| The map's epoch rises to the metadata shard's history number | Nodes adopt the highest epoch, so a returning node would spread a discarded map. The time's epochs are random, and needed nothing |

Feed cursors keep their [chained checksum](change-feed.md). It expires only a cursor that has read a lost change; a history number would expire all after each truthful confirmation.

## Discarded moves

A false confirmation of the metadata shard discards maps, but not the moves of the other shards. The map then names their sources, so the [data was kept but not served](bugs/confirmation-discarded-moves-of-other-shards.md).
These options were compared by reasoning.

| Option | Verdict |
|---|---|
| The discarded map wins | It deletes the confirmed replicas, with their later commits |
| Nodes send their discarded maps, and the higher generation of each shard wins | Both maps can start and cancel moves without the shard, so equal generations mean different things |
| The new map raises all generations, and leaders move the replicas back | It needs no new request. But a target must host a replica that no map lists, nothing tells it when to delete that, and the sources may be gone |
| **The shard's leader reports its voters** | Only a leader ever changes a shard's replicas in the map, as with each move |

| Rule | Reason |
|---|---|
| A node refuses a map that drops a replica of a hosted shard without a later report | The targets keep their data, and the leader keeps the addresses of added nodes. The node [passes that map to its routers](bugs/moved-metadata-shard-blocked-map-correction.md), where the leader reads it |
| A leader whose membership is ahead of that map first commits a higher generation without learners | No leader with a discarded map then continues a move. The generation also orders delayed reports |
| It asks the map's replicas for their terms, and needs a majority without a later history | The report deletes them. After 60 s without that majority it reports anyway, because replaced machines never answer |
| A confirmed shard reports its voters, with its history number as the generation. Until then, its nodes refuse each map that drops one of its replicas | The nodes of its discarded history then adopt the map, and their reports no longer count. `node.meta` has the number, because a map can arrive before the log is open |
| The report restores the voters' nodes and loops | Replacing a node is the usual reason for moves |
| A confirmed map skips 1,000 node ids | New nodes would [take those of discarded additions](bugs/confirmed-map-reused-node-ids.md) |
| If another node has a voter's address or id, the map only raises its generation, and only for a minority | The leader then moves that replica back. A majority would be deleted |

It needs format 7, and runs only if that shard or the metadata shard was ever confirmed. After a restart of all nodes, a shard whose third voter is the rolled-back disk needs its own, truthful confirmation before it can report.
An independent tester showed that `status` and `confirm-disk` cannot name such a voter if only the discarded map has its node. That is open.
A node that the report restores may already have exited as a removed one; it must join again.

## The earlier history has a majority

After a discarded move, both histories can have a majority, each of its own membership. The earlier one learned the later term from a shared member, drew a higher number, and [won](bugs/earlier-history-won-without-a-leader.md).
Only the first and the last option were built.

| Option | Verdict |
|---|---|
| A member with a leader ignores earlier histories | It fails without a leader. It also [hung a shard](bugs/incomplete-replica-ignored-earlier-history.md). Format 6 keeps it |
| An election that draws a number needs a majority of the map's replicas | A surviving map lists the earlier history, which would then always win |
| It needs a majority of the voters that drew the present number | Safe at all times. But a candidate that is cut off after its draw, and returns after two moves, stops a healthy shard for good, without any false confirmation |
| **The vote floor rises to each history with a commit, and travels with the term** | The floor is durable already. It holds after a truthful confirmation too, because each later leader has that commit |

A `HistoryNotice` is the only message that takes a member to a later history; any other is dropped and answered with a notice. So the earlier history stops at its first contact, instead of acknowledging commits that will be lost.
An election with a confirmed supporter skips 4,096 numbers, and so exceeds what the others draw from the confirmation's own term.

## Format 6

No message or file has a new field, and release 0.3.0 accepts any term and epoch. So the rules apply before a finalization too, except the notices and the correction of the map. A node that still runs 0.3.0 has its old
faults: it can stop when it returns with discarded commits, or when another node does.

## Limits

- Two histories that know nothing of each other can only be ordered by clocks. The later confirmation wins if the wall clocks differ by less than the time between both. Within one second, two draw the same number with a probability of 1 in 2,048.
- If a false confirmation leaves the old history a majority of a changed membership, both serve, and the old one's commits are lost when they meet.
- The old one still wins if it hears the term of the confirmed election in the few round trips before the first commit, and is then cut off again. It cannot tell that election from a failed one, after which it must continue.
  Hiding the term from all but the supporters would close this for three replicas. A supporter must then give up the history before it answers anyone, which changes each election after a truthful confirmation; it was not built.
- If the confirmed history loses its majority for good, members that know of its commits elect no earlier log, also after another confirmation. The shard then needs a restore.
- A snapshot from a leader that cannot commit yet may be earlier than the flushed position in the same history. A crash before the next flush then makes the loop rebuild its state.

## Cost

- A member that was absent during a confirmation, also a truthful one, and that needs a repair, copies the whole shard. Keeping its rows would need the index at which each history began, which is a new format.
- After a confirmation, a term takes 9 bytes instead of 1 or 2 in that shard's messages, and twice that in each stored entry. After one of the metadata shard, each request and Raft frame has 5 to 7 more bytes for the epoch. `status` shows these large numbers.
- After each confirmation, a leader reports its voters once, which restarts a running move. A member needs one more round trip to enter a history. After one of the metadata shard, the ids of new nodes are higher by 1,000.
- Nothing else changes on the path of a commit, apart from two comparisons per event.

## Results

`DataLossScenario` is the simulator's run with a real loss: 3 or 5 replicas, a rollback, an erased log tail or a confirmation on both sides, and power losses while the holders catch up.

| Build | Failed seeds | Failed scripted cases |
|---|---|---|
| Complete | 0 of 800 | 0 of 10 |
| A confirmation keeps the term | 49 of 60: two maps for one epoch, exits and hangs | 8 of 10 |
| A snapshot keeps the earlier history's data | 22 of 60: unequal replicas, and aborted outcomes of commits | 4 of 10 |

`DiscardedStateTest` fails without the rule for a repair's sources, and without that for the map's epoch. The random runs have no moves; `DiscardedMoveTest` scripts those.

One real cluster was formed by 0.3.0, upgraded without a finalization, and used with the commands of 0.3.0. It kept a commit from after a false confirmation when the holder returned,
and again after all nodes had gone back to 0.3.0.

## Wrong guesses

- **"A discarded admission ends with the snapshot."** In 1 of the first 100 seeds, two running members of five kept admissions that the new history lacked, and two others restarted. The first two
  looked replaced, so no election succeeded, and no snapshot came. They now renounce on a peer's report.
- **"The epoch's jump raises the log's position."** A log finishes its check before its node learns that epoch. In 1 of 1,200 seeds all nodes then lost power, and the returning member proved the confirmed disk old. With its own log discarded too, the shard hung.
- **"A higher epoch only protects."** Reading the limits again showed that it made the targets of discarded moves delete the last copies of a shard that nobody had confirmed.
- **"The loss needs a confirmed metadata shard."** With a surviving map, the confirmed nodes deleted their replicas as soon as the partition healed. The first scripted cases passed without any fix, because the confirmed map had recorded the history before.
- **"Each returning member reports a divergence."** One that restarts without a flush has forgotten its commit index, and discards the entries like any uncommitted ones. The scripted cases write until it has flushed.
