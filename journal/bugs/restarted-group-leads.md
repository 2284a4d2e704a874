# A restarted group with leading wall clocks breaks the order on other nodes (open)

A group that restarts while it is cut off [continues from its wall clocks](restarted-group-lagged.md). If they lead, its lower bound is false, and it logs and acknowledges that time. This shows in two ways.

| Case | Found by | Expected failure in `ClusterTimeTest` |
|---|---|---|
| The group stops. The reference starts below it, and later commits on synchronized nodes get lower versions | The simulator: seed 95007795 on `fe8b5736`, one of 10,000, with a lead of 17 s. Its confirmations were harmless | `startsAboveAStoppedGroupThatContinuedFromLeadingWallClocks` |
| The group reaches nodes in holdover, which follow it and so pass the nodes that it does not reach | [The work on holdover](../holdover.md#what-remains) | `keepsOrderInHoldoverBesideARestartedGroupWithLeadingWallClocks`, and one in `ClusterClockTest` |

In that seed, `ClusterTimeChecker` had ended its exemption because all running nodes were synchronized, and a member of the group then started with its logged time.
The script shows a real wrong order, so the checker is unchanged, and a rare seed can still fail in this way.
Seed 98004929 did on `5aa43f65`: two nodes had continued 0.4 s ahead of the reference, lost power, and one started with its logged time.

## Attempts

Each was built, and run against these scripts.

| Attempt | Result |
|---|---|
| The reference waits until each shard has answered | In the first case it never starts. One dead shard keeps all nodes unsynchronized, and `synchronizesAfterARestartOfAllNodesWhileAShardIsDown` fails |
| The group continues from its logged time | Both cases pass. But it lags by its downtime, and refuses sessions: `servesASessionThatIsAheadOfARestartedGroup` fails |
| A node in holdover ignores a higher lower bound in a sample without an upper one | The second case passes with 3, 18, 24, 30 and 60 shards, but fails with 12 and 45. Replies in the watermark tree carry the time too |
| A gain that ends a holdover is disputed, for 30 s | The second case passes with a lead of 1 s, and fails with 6 s, which is longer than a client waits. Results would also wait after each true step |

The first case has no fix while both the group and the reference serve without each other. The group cannot tell leading clocks from a longer outage, and the reference gets the same messages as if the group had stayed down.
The second needs the origin of each bound, in logs and in replies.

## On real processes

An independent tester healed eight such groups, with wall clocks off by -300 to 250 ms. All nodes were synchronized 2.1 to 6.6 s later, and no order was wrong outside the time from the partition until then.
Once, with a lead of 100 ms, the heal also ended the leases of the synchronized nodes, for 3.8 s, and versions were out of order by up to 47 ms. By reading, the disproved reference waits for all leases before it steps. Three heals of `5b74fc13` did not show that.
