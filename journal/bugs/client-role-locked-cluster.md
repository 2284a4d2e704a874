# A client certificate locked a live cluster

**Found by** an independent tester. A program sent the lock record of a restore to each shard.

**Cause.** The role `client` could send that record, and only the restore command checked that the cluster is empty.

**Fix.** The record requires the role `administrator`. A check in each shard would not suffice: a cluster with rows can have empty shards.

**Test.** `MonitorRoleTest.refusesTheRestoreLockToTheRoleClient`.

**Cost.** With TLS, `restore` needs an administrator's certificate, and cannot use a proxy.
