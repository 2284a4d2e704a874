# Open: sequential scans of recent writes take quadratically many requests

**Found by** an independent tester, as a lead: 1,500 scans in one transaction timed out. In the simulator, beside 1,000 writes a second, three attempts of 200 scans took 3,931 requests, and of 600 scans 14,508.

**Cause.** A scan that sees a write above the view raises it. The application must see one version, so each earlier range is read again, with one request each.

**Not attempted.** The rereads are necessary, and intents cannot replace them, because losing one must be safe. A new request that validates all ranges of a shard would leave only the server's work quadratic.
Concurrent scans and snapshot transactions raise the view once.

**Test.** `StarvationTest.scansRecentWritesWithLinearlyManyRequests` is expected to fail.
