# A log said that a lossy confirmation "loses nothing"

**Found by** a review of the design, and shown by an independent tester on real processes. A replica had a damaged log tail, and its witness was down. Its log said that a confirmation
loses nothing if the witness's process has ended. The operator passed `--accept-data-loss`, and a commit was lost.

**Cause.** One flag stood for both conditions, and the message described only the harmless one. The flag was also needed after an ordinary stop of the nodes in turn, which taught operators to pass it.

**Fix.** Only a sign of lost data needs the flag, and the log then says that commits may be lost. An absent witness needs a plain confirmation. `status`, the log and the command's help name its
condition: the witness's process has ended. If it still runs, it could later accept a rollback of the confirmed disk.

**Test.** `RestartDuringOutageTest.namesThePromiseThatAPlainConfirmationEnds` and `ReplicaCheckTest`. In the tester's script, the commit is still lost, as the log now warns.
