# Which check detects a missing rule

A check that never fails proves nothing. Each rule below was removed by a temporary patch in a scratch copy. Seeds 1 to 200 and
the scripted tests of the shard, the client and the simulator then ran. Without a patch, none failed. The tables name the most
frequent violation and at most two of the failed tests. Tests with the prefix `Shard` run one shard alone;
`ScriptedRaceTest` and `ReportedFaultTest` run in the simulator.

B16, "acknowledging before `fdatasync`" and "voting with an old disk" are in [old-disks.md](old-disks.md).

## Interleavings that broke drafts of the protocol

The numbers are those of the project's initial design notes.

| # | Removed rule | Failed seeds | Violation | Scripted tests |
|---|---|---|---|---|
| B1 | A reader below an undecided writer holds the key | 0 | | `ScriptedRaceTest.holdsKeyForReaderThatVotedBelowAbortedWriter`, `ShardValidationTest.holdsReadThatIsBoundedByUndecidedWriter` |
| B2 | A resolver gets no rejection for a forgotten id | 0 | | `ReportedFaultTest.rejectsNoLateRequestForCommittedIdThatIsForgotten`, `ShardRecoveryTest.neverRejectsForgottenId` |
| B3 | Collection keeps the newest row at or below its version | 113 | replica checksums differ | `ShardValidationTest.keepsGcVersionBelowUndecidedVote` |
| B3 | Collection stays below undecided votes | 24 | invariant of the node | The same |
| B4 | A vote starts above the collection version | 128 | invariant of the node | Many |
| B4 | The same, and the invariants that guard it | 0 | | `ShardValidationTest.ordersReadOfAbsentKeyAfterCollectedWriteAndDelete` |
| B5 | A reader goes below undecided adds, not only below committed ones | 0 | | `ScriptedRaceTest.ordersReaderBelowUndecidedAddThatPrecedesCommittedOne`, `ShardCounterTest.boundsReaderBelowUndecidedAddThatMayPrecedeCommittedOne` |
| B5 | An add becomes a row only when no undecided add can precede it | 79 | invariant of the node | `ShardCounterTest.keepsAddsThatCommitOutOfOrderOrShareVersion` |
| B6 | A read raises the read version when it arrives | 163 | `INCONSISTENT_READS` | `ShardReadTest.ordersWriterAfterReadWhoseBarrierIsUncommitted` |
| B7 | The barrier logs the promised version | 5 | commit inside a read range | `ReportedFaultTest.writesAboveReadAfterTwoLeaderChanges`, `ShardReadTest.keepsPromiseOfReadAboveMaxVersionAcrossLeaderChange` |
| B8 | A transaction without writes is not reported as committed | 200 | `OUTCOME_CHANGED` | `ReadTest.concurrentReadsRepeatUntilTheirRangesOverlap` |
| B9 | A vote is reported after its entry commits | 48 | two votes in frames | `ShardRecoveryTest.reportsNothingBeforeItsEntryCommits` |
| B9 | So is a rejection or a decision | 5 | a vote after a rejection | The same |
| B9 | So is the horizon for the watermark | 0 | | `ShardRecoveryTest.reportsNoHorizonThatTheNextLeaderLacks` |
| B10 | A resolver's rejection ends a waiting validation | 187 | invariant of the node | `ShardRecoveryTest.neverVotesAfterResolverRejectsWaitingPrepare` |
| B11 | A resolver picks the same version as the client | 200 | two outcomes in frames | `ScriptedRaceTest.reportsVersionOfRecoveryAfterLostVote` |
| B12 | The client confirms a rejected add with a read | 67 | `FALSE_ADD_FAILURE` | `CounterTest.returnsTheStoredResultIfADuplicateRequestTookTheLastUnit` |
| B13 | A counter's row holds its whole value, so collection needs no folding | 181 | `UNCOMMITTED_READ` | `ShardCounterTest.keepsAddsThatCommitOutOfOrderOrShareVersion` |
| B13 | A new leader restores the committed adds that are in no row | 6 | `UNCOMMITTED_READ` | The same |
| B14 | A new leader restores range holds | 0 | | `ScriptedRaceTest.holdsScannedRangeAcrossLeaderChange`, `ShardScanTest.restoresRangeHoldAfterLeaderChange` |
| B15 | A prepare gets no rejection for a forgotten id | 0 | | As for B2 |

## Further rules

| Removed rule | Failed seeds | Violation | Scripted tests |
|---|---|---|---|
| Reader hold | 137 | `NOT_SERIALIZABLE` | `ReportedFaultTest.commitsAtMostOneOfTwoInsertsThatCheckedEachOther` |
| Exclusive `upper` | 194 | `NOT_SERIALIZABLE` | `ShardValidationTest.boundsOverwrittenReadBelowTheNextVersion` |
| A read waits for undecided writers | 196 | `INCONSISTENT_READS` | `ShardReadTest.waitsForUndecidedWriterAboveTheBarrier` |
| Read versions are restored after an election | 7 | commit inside a read range | `ReportedFaultTest.writesAboveReadAfterTwoLeaderChanges` |
| The client does not abort on a timeout | 148 | `OUTCOME_CHANGED` | `CommitTest.neverAbortsOnATimeoutAndLearnsTheOutcomeLater` |
| Nor does a resolver | 0 | | `ScriptedRaceTest.keepsAcknowledgedCommitWhileResolversTimeOut`, `ShardRecoveryTest.decidesNothingFromTimeoutOrForgottenId` |
| The bound check includes undecided adds | 55 | `BOUND_EXCEEDED` | `ShardCounterTest.waitsWhileBoundDependsOnUndecidedAdds` |
| A new add keeps the bounds of undecided adds | 5 | `BOUND_EXCEEDED` | `ShardCounterTest.protectsBoundOfUndecidedAdd` |
| A read returns no counter row above all committed entries | 0 | | `ShardCounterTest.keepsCounterValueOfReadWhenNextLeaderLosesTheDecision` |
| A scan raises the read version of its range | 131 | `NOT_SERIALIZABLE` | `ShardScanTest.ordersInsertAfterScan` |
| Validation bounds a scan below later writes | 186 | `NOT_SERIALIZABLE` | `ShardScanTest.boundsScanBelowPhantomOnlyInsideTheRange` |
| An enumeration raises the read version of the shard | 4 | `INCONSISTENT_READS` | `ShardScanTest.ordersWriterAfterEnumeration` |
| A pin is above undecided votes | 0 | | `ShardScanTest.pinCoversAcknowledgedCommitAndLastsUntilItExpires` |
| A pin holds collection back | 83 | a pin expired early | The same |
| An idempotency row lasts its whole retention (halved here) | 99 | `NOT_SERIALIZABLE` | `ShardScanTest.deletesIdempotencyRowsAfterTheirRetention` |

## Changed memberships

These two halves of one rule of the restart check were removed later, against the cases of `MembershipTest`. Removed together, they
had failed none of seeds 1 to 300. Each test restores a disk from before a move, while the only other holder of a commit is down and no
peer remembers the lost writes.

| Removed rule | Violation | Scripted tests |
|---|---|---|
| A report from a later generation does not count | A leader without the commit | `MembershipTest.ignoresRestartReportFromLaterGeneration` |
| The members of the latest reported log must answer too | The same | `MembershipTest.waitsForMemberThatOnlyReportedLogLists` |

## What the random seeds miss

Ten of the 36 removals fail none of the 200 seeds. B2 and B15 need a request that arrives after its record was deleted, and
records are deleted in ranges of about 17 s, which is longer than a run. The others need several rare events on one key at
once. B1, B2, B5, B14, B15 and the resolver's timeout therefore have scripted tests in the simulator. The other four are
detected only on a single shard. The early report of the horizon was detected by nothing until its test was added.
