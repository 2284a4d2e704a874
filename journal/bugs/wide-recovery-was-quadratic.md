# The recovery of a transaction on hundreds of shards took quadratically many requests

**Found by** an independent tester, as a lead: transactions across 540 to 1,100 shards stalled others for 4 to 7 s. In the simulator, the recovery of 96 participants took 9,120 requests.

**Cause.** Each participant asked all others, as a resolver and, if its vote blocked a request, as a collector.

**Fix.** Above 16 participants, the home shard asks all, and the others ask only the home shard, every 200 ms. In each such round, two random participants on average ask all instead, which covers a home shard that is down or behind a broken link. Nobody collects votes.

**Tests.** Both cases of `WideTransactionTest` fail without the fix. They also require the end of the recovery within 1 s.

**Cost.** The blocking vote of such a transaction can wait for the home shard's delay of 500 ms, instead of 100 ms. The tester's load was not repeated.
