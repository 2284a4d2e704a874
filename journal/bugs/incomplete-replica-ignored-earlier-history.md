# An incomplete replica ignored the earlier history forever

**Found by** the simulator, in seed 94002325 on `4f040080`. It showed as a drain that did not end, but the shard had had no leader since two of its five disks were wiped.

**Cause.** A member with a leader ignored the messages of [earlier histories](../history-numbers.md). A follower forgets its leader only when it campaigns, and an incomplete one
campaigns only after it has refused a candidate. It was the last holder of the confirmed history, and so ignored the pre-votes of the two complete members, which never learned its term.

**Fix.** The rule applies only while the leader is heard.

**Test.** `SlowRepairTest.survivesTheLossOfAConfirmedLeader` hangs without the fix, in both formats. It replaces the seed, which any shifted random draw would have hidden.

**Cost.** None.

**Wrong guess.** The first report blamed the two drains and the confirmation of the metadata shard. Neither was involved.
