# A machine that was restored with its memory kept its vote

**Found by** the review of the [admission rules](disk-identity.md), and reproduced in the simulator by `MemoryRestoreTest`. A commit reaches nodes 1 and 2.
Node 2 loses power, and node 1 is restored to a snapshot from before the commit. Nodes 1 and 3 elected a leader, and the commit was lost. No real
virtual machine was restored. A real node whose monotonic clock lost 9 s during a pause, by `libfaketime`, restarted and recovered.

**Cause.** Only a start makes a process untrusted, and this one never started.

**Fix.** A restored machine cannot continue a TCP connection that was used after its snapshot. So nothing but pings is sent on a new connection until the
peer's first ping has passed two checks:

| Check | Shows a restore if |
|---|---|
| Each ping counts the pings that its sender has received, and echoes the highest such count of the receiver. The echo must not exceed the receiver's count | That peer exchanged a ping with the undone process |
| Since their last exchange, the peer's monotonic clock must not have advanced further than the local one, by 1 s plus an eighth | The hypervisor restores the monotonic clock with the memory |

A failed check restarts the node inside its process. It is then like any restored volume: it needs a new admission, and the restart check examines its disk.

**Rejected.** Comparing log positions or send times: both advance in the restored process before it hears from a peer, which erases the evidence. The
first version also let the restored process's lower count replace the remembered one; the test caught that.

**What is impossible.** Let the monotonic clock advance across the restore, and let node 3 hear nothing from the undone process. Then nodes 1 and 3 have
the same memory, files, clocks and messages as in a run in which node 1 was only paused, and node 2 died without that commit. In that run they must
elect a leader, or a pause beside one failure would stop a live majority until an operator acts. No rule can treat the two runs differently.
`keepsCommitIfNothingShowsTheRestore` shows this case, and is expected to fail.

The checks also miss a restore to a snapshot so recent that node 3, cut off throughout, still has the connection, which it closes after 5 s. Checking the
clock on every ping would close that, and restart two nodes whenever the monotonic clock of the third steps forward.

**Cost.** 24 bytes per ping. A virtual machine that is suspended for over 5 s, with its clock stopped, restarts its node; with another member down, that needs `node confirm-disk`.
