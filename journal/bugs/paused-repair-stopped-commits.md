# A repair without space stopped all commits of its shard

**Found by** a design review, and then by an independent tester on real processes, in two forms:

- With one member down, the shard could not commit the end of the feeds whose rows the repair had no space for.
- With all members running, a clean restart of a complete one stopped the shard, because its admission could not commit.

**Cause.** An incomplete member that lacked space counted in elections, but in no commit. So a leader kept its term without being able to commit, and no rule for a shard without a leader applied.

**Fix.** Such a member counts in every commit. The leader instead refuses the prepares that add values, with `LOG_BACKLOG`, while its quorum needs that member. See [the argument](../repair-in-place.md#safety).

**Cost.** The unsecured log can grow by the writes of two election timeouts, and by deletions and maintenance. `status` still shows such a shard as not committing.

**Tests.** `SlowRepairTest` has both forms, and `RestartDuringInstallTest` the restart. Two tests expected that no entry commits, and now expect the refusal.
