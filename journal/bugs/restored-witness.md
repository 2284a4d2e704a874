# Two nodes of a restored machine vouched for each other

**Found by** a reviewer of the [witness rule](clock-jump-restarted-peers.md), and reproduced in the simulator. Two nodes lost 20 s of monotonic time together. Neither restarted, so both
would have voted with their rolled-back logs.

**Cause.** Each saw that its clock agreed with the other's, and concluded that the clock of the third node had jumped.

**Fix.** A peer is no witness if it shares the node, the host name or the zone with the local loop, unless the disputed peer shares that too.

**Test.** `MemoryRestoreTest.acceptsNoWitnessThatWasRestoredWithTheNode`; it saw no restart before the fix.

**Cost.** With two zones, a jump of the monotonic clock in one zone, during a pause of over 5 s, restarts its peers in the other. Containers of one virtual machine are recognized only by their zone.

**Later.** The witnesses were [deleted](../memory-restore.md): a node whose monotonic clock jumps restarts itself. The test is now `restartsTwoNodesThatWereRestoredTogether`.
