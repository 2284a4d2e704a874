# Through a gateway of 0.3.0, a package's call committed after a duplicate had failed definitely

**Found by** an independent tester, in 4 of 4 runs. A paused gateway delayed call A. Its duplicate B failed on a second gateway, to which A then failed over, and committed.

**Cause.** The [earlier fix](package-call-passed-fence.md) relied on the field `fence`, which that release lacks. So the packages answered its `retry` like that of a conflict.

**Fix.** Such a gateway appends the fence's receipt to its session token, and the stream's first `retry` is then that of the fence. A call passes it only if its `Database` had seen that receipt before the call began.
Refusing those gateways was rejected, because the two releases may be upgraded in any order.

**Test.** `test_passes_only_a_known_fence_that_a_gateway_names_by_its_receipt`, which fails for all three forms without the fix.

**Cost.** That gateway reports neither a new fence nor its age. So after each definite failure, the first repetition of each `Database` has an unknown outcome, and a caller with a process per repetition commits only once the fence has expired or the gateway is upgraded.
