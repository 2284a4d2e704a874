# A failover from a slow leader could take over 250 ms

**Found by** a review of the tests, in the simulator. With a link delay of 25 ms or repeated stalls of 50 ms, the slowest transaction took up to 292 ms,
on 1 seed of 24 each. After the power loss of a transfer's target it took up to 165 ms instead of 150, on 3 seeds of 90.

| Cause | Fix | Test |
|---|---|---|
| A leader's `TimeoutNow` crossed a follower's pre-vote. The vote was split, and the slow leader could not decide it, so both candidates waited for a whole timeout | A candidate that sees another one in its term waits for a quarter of the timeout | `ElectionTest.campaignsAgainSoonAfterSplitVote` |
| A follower yielded to another's pre-vote, which an append of the slow leader then cancelled | The same short timeout | `ElectionTest.campaignsAgainSoonAfterYieldingToPreVoteThatEnds` |
| The source of a transfer could have the second rank, although the third replica did not know the new term | The source campaigns first | `TransferTest.campaignsAfterOneTimeoutIfConfirmedTargetFails` |
| The source redirected requests to its dead target, and the client's next search came up to 50 ms after the election | It holds them while the target is late | None of its own |
| The slow leader's replies made the client discard the hint to its successor as stale | One request tests such a hint | `ShardRouterTest.findsTheSuccessorOfASlowLeader` |
| The slow leader answered the request that the followers held, so that their hint was dropped. Its replies prevented another search | The client replaces that request, for 200 ms after a search | The same |

Each of these tests fails without its fix. `LeadershipPolicyTest` and `TransferLoadTest` assert the times on every seed that they run.

**Measured.** With the link delay, seeds 1 to 100 kept 250 ms. Before the two fixes of the client, seeds 1 to 64 kept their limits with stalls and with a dead target.

**Limit.** A link delay of 25 ms is close to the threshold from which a leader counts as slow, so noise still affects when it is detected.

**Cost.** A few more pre-votes after a contested election, and a few more requests to the followers of a slow leader.
