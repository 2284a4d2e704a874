# A group that restarted alone lagged by its downtime

**Found by** two independent testers. A group was down for 12 s or more, and restarted without the metadata shard. It refused 5 of 5 transactions with `FUTURE_VERSION`.
`export --from-backup --at` included a deletion that began 5 s later, and a row got an expiry time in the past.

**Cause.** After their timeout, the leaders continued from the logged time.

**Fix.** They continue from the lower median of the wall clocks that they have heard, less 20 ms, in format 7. That takes two nodes, so one wrong clock moves nothing. While it waits, a node also queries the replicas of its shards.

The first fix let a session's version raise the time, up to the local wall clock. It ended the refusals, but a group whose sessions had seen no other still lagged.
A stored offset of each wall clock would also cover clocks that are always wrong, but needs a new file.

**Test.** `ClusterTimeTest.servesASessionThatIsAheadOfARestartedGroup` and `continuesFromTheWallClocksOfAGroupThatRestartsAlone`.

**Cost.** If most wall clocks of such a group are ahead, the cluster time follows them for good. If the cluster time leads them by over 10 s, the refusals remain until the group reaches another.
An independent tester showed that, and `servesThatSessionAfterTheWallClocksHaveSteppedBack` is expected to fail. Each node would have to store the lead, such as in the cluster map. That was not tried, and [covers only short outages](../holdover.md#other-leads).
