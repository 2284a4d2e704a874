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

A term has 32 bits of wall-clock seconds, 11 random bits and 20 bits that count elections. The first two parts are the history number; it is 0 until the first confirmation. Its lowest two bits are its [kind](#two-elections).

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
| A confirmed history serves only after a second election, with a higher number | See [below](#two-elections) |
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
`status` and `confirm-disk` cannot name such a voter if only the discarded map has its node. [A fix](bugs/added-node-could-not-be-confirmed.md) lost a commit, and was reverted.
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

## Two elections

The floor exists only after the first commit. The earlier history could hear the confirmed election's term before that, draw a higher number, and [win](bugs/earlier-history-overheard-the-election.md).
It cannot tell that election from a failed one, after which it must continue. Only the last option was built.

| Option | Verdict |
|---|---|
| Hide the term from all but the supporters until the first commit | A supporter may need entries that only another voter has, so the leader could wait for a member that it must not address |
| The leader raises its term after the first commit, without votes | A deposed leader would overwrite its successor's entries |
| A second election with any higher number | The earlier history can hear that one too |
| **A second election, whose term proves the first commit** | Whoever hears the term has the floor. It needs no new message and no new state |

An election with a confirmed supporter draws a *provisional* number, and its leader serves nothing. Once it has a commit, the leader starts an election in the *established* number, which is 4,097 higher.
All other draws are *ordinary*, and add at most 131.

| Rule | Reason |
|---|---|
| In an established term, only a log that ends in it or in its provisional history can win | It follows from the proven commit. The earlier history stops if it hears this term, and is below it otherwise |
| Any other log, and any other floor, counts as empty there | The earlier history may have committed in between. Its members would refuse the provisional log, and nobody could win |
| A provisional log draws only provisional numbers, above its established one | So no log that continues the proven commit is ever excluded. After a truthful confirmation, the two rules above change no vote |
| The target of a handover that knows of the commit goes to the established number directly | An incomplete leader then costs no third election |
| A candidate repeats its request for a voter that answers with a notice | That voter has dropped it. With reordered messages, one of 8,000 runs of `RandomFaultRun` elected nobody for 20 s, because it needed five votes in each new history |

If the earlier history reaches the provisional leader first with a commit of its own, it wins, and nothing is lost. In 50 runs with a delayed first commit and a flapping partition, the confirmed history served in 47 and kept its commit. The earlier one won the other 3.

## Format 6

No message or file has a new field, and release 0.3.0 accepts any term and epoch. So the rules apply before a finalization too, except the notices, the second election and the correction of the map. A node that still runs 0.3.0 has its old
faults: it can stop when it returns with discarded commits, or when another node does.

So a false confirmation that discards moves can still lose later commits, or leave a shard unserved. Two cases of `DiscardedMoveTest` show both, and are expected to fail. No fix is possible while a node may run 0.3.0:

- **The confirmation cannot be refused.** The confirmed nodes have the same disks and receive the same frames as after an intact restart beside a lost member, where the manual of 0.3.0 promises that the shard serves. Only unreachable nodes know of the moves.
  Forbidding moves until the finalization would prevent the replacement of a node, and 0.3.0 may have made them earlier.
- **A node of 0.3.0 cannot be stopped.** It campaigns with the next term after any that it hears, so the earlier history wins if its majority runs that release. It also adopts any later map, and deletes a confirmed replica that the map has moved.

Between the last upgrade and the finalization, no node runs 0.3.0. Two attempts for that period ran the 34 cases of `DiscardedMoveTest` in format 6. Six of them need notices for their setup.

| Build | Passed | Why it was not kept |
|---|---|---|
| Unchanged | 6 | |
| The second election, which needs no new message | 7 | The map still deletes the confirmed replicas. In one case that had only lost the later commit, nobody served the shard any more |
| All rules of format 7, with the history number of `node.meta` only in memory | 33 | It breaks the rollback, as below. The one failure was that of the [first `RestoreNode`](bugs/added-node-could-not-be-confirmed.md), in format 7 too |

The last build sends notices and reports of voters, which 0.3.0 rejects as malformed. The map cannot tell when that is safe: a node that is rolled back reports its release through the metadata shard, which may be the one that waits for its confirmation.
The versions of the connections cover the messages, but not the terms. A leader of 0.3.0 can continue a provisional log in any number, and an established term would then exclude commits after a *truthful* confirmation. These two are by reasoning.
The promise that no node returns to 0.3.0 is the finalization.

## Limits

- Two histories that know nothing of each other can only be ordered by clocks. The later confirmation wins if the wall clocks differ by less than the time between both. Within one second, two draw the same number with a probability of up to 1 in 512.
- If a false confirmation leaves the old history a majority of a changed membership, both serve, and the old one's commits are lost when they meet.
- The old one can still exceed the established number if it fails over 30 elections in a row, or hears a later term from a member that knows of no commit: after another confirmation, or from a candidate that lost two provisional elections unheard by the winner. Neither was reproduced.
- If the confirmed history loses its majority for good, members that know of its commits elect no earlier log, also after another confirmation. The shard then needs a restore.
- A snapshot from a leader that cannot commit yet may be earlier than the flushed position in the same history. A crash before the next flush then makes the loop rebuild its state.

## Cost

- A member that was absent during a confirmation, also a truthful one, and that needs a repair, copies the whole shard. Keeping its rows would need the index at which each history began, which is a new format.
- After a confirmation, a term takes 9 bytes instead of 1 or 2 in that shard's messages, and twice that in each stored entry. After one of the metadata shard, each request and Raft frame has 5 to 7 more bytes for the epoch. `status` shows these large numbers.
- After each confirmation, a leader reports its voters once, which restarts a running move. A member needs one more round trip to enter a history. After one of the metadata shard, the ids of new nodes are higher by 1,000.
- A shard serves one election and one commit later after a confirmation.
- Nothing else changes on the path of a commit, apart from three comparisons per event.

## Results

`DataLossScenario` is the simulator's run with a real loss: 3 or 5 replicas, a rollback, an erased log tail or a confirmation on both sides, and power losses while the holders catch up.

| Build | Failed seeds | Failed scripted cases |
|---|---|---|
| Complete | 0 of 800 | 0 of 10 |
| A confirmation keeps the term | 49 of 60: two maps for one epoch, exits and hangs | 8 of 10 |
| A snapshot keeps the earlier history's data | 22 of 60: unequal replicas, and aborted outcomes of commits | 4 of 10 |

With the second election, 200 more seeds passed.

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
