# With five replicas, a zone's clean restart needed an operator

**Found by** an independent tester, on real processes. With one of five members down, two nodes of one zone got SIGTERM together, and their shards waited after the start.

**Cause.** Each counted the other as reachable, saw a majority without itself, and made no promise. Once a stopping voter counted as absent, a second case remained: a process that stopped after the other
had exited saw no majority at all, and made no promise either.

**Fix.** A stopping process promises whenever a voter is unreachable and those that stay are no majority, also without a leader.

**Wrong guess.** That promise was first left out, because the witness may never accept it, and the confirmation would then have needed `--accept-data-loss`. It [no longer does](absent-witness-masks-damaged-tail.md).

**Cost.** Such a stop takes its full second if the witness does not accept.

**Test.** `RestartDuringOutageTest.servesAfterACleanRestartOfEachZoneWithFiveReplicas` and `servesAfterTheNodesOfAZoneWithFiveReplicasStopInTurn`, which was an expected failure.
