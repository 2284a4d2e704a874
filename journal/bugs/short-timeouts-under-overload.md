# Overload with short timeouts gave unknown outcomes

**Found by** a review of the fault tests, in the simulator.

**Symptom.** At three times the peak rate and with timeouts of 150 ms, 230 to 930 transactions per second ended unknown or timed out.

**Cause.** The threshold kept each wait for a loop at 8 ms, whatever the timeouts, so an admitted transaction took about 100 ms. Those that had also waited or
retried sent their prepares just before the timeout. Their undecided votes then blocked others.

**Fix.** A loop lowers its target delay with the timeouts of its requests, down to 3 ms. A session refuses a commit to overloaded leaders if less than
three request latencies, and less than 125 ms, remain.

**Test.** `OverloadTest.keepsGoodputWhileClientsWithShortTimeoutsOverloadIt`. 24 simulated runs had no unknown outcome.

**Cost.** Batches are smaller: about 1,500 commits per second, against 1,750 with long timeouts.
