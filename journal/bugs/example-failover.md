# The Node.js example never left a partitioned gateway

**Found by** an independent tester. All transactions timed out on the first gateway, while the second worked.

**Cause.** Only a broken stream selected the next gateway.

**Fix.** The errors `UNAVAILABLE` and `OUTCOME_UNKNOWN` do so too.

**Test.** `reservations.test.js`: "leaves a gateway that cannot reach the cluster".
