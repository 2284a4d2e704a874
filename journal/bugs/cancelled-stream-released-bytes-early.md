# A cancellation could release the bytes of a read that was just starting

**Found by** a developer, when `GatewayLimitsTest.countsACancelledSnapshotUntilItsReadHasEnded` failed once on a busy machine.

**Cause.** A stream charges a request, starts its work, and then adds the work's reference to its account. If gRPC's thread closed the stream in between,
the account released all bytes, and the work ran without a charge.

**Fix.** The loop holds a reference while it handles a request.

**Test.** `CallBudgetTest.keepsTheBytesOfWorkThatStartsWhileItsStreamEnds`. With a pause of 200 ms inserted before the read, the first test fails without the fix, and passes with it.
