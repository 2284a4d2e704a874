# Leaders moved when all disks became slow together

**Found by** a developer, in the simulator only.

**Cause.** A node took its view right after its own sample, while the health of its peers was up to 250 ms older. Half a second into the slowdown, a leader compared
its own storage delay of 3.3 ms with 1.5 ms of a peer that had reached 3.3 ms too.

**Fix.** The view holds the better of the node's last two samples.

**Test.** `LeadershipPolicyTest.keepsSettledLeadersOnEquallySlowDisks`, which was expected to fail. It also passed on 40 seeds.

**Cost.** A leader's own impairment counts 250 ms later for a planned transfer. Failover does not use the view.
