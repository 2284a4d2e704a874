# The rebuild after one crash filled all other disks

**Found by** an independent tester. With 4 nodes at 85% of their disks, one crash left all 13 shards without a leader, also after the node returned.

**Cause.** A move's target accepted snapshots at any free space.

**Fix.** A replica that is no voter refuses a snapshot below the disk reserve plus 128 MiB per loop. Each chunk counts against that budget between two
measurements. A copy that exhausts it is deleted, and retried after 5 to 10 minutes.

**Tests.** `RebuildDiskSpaceTest`.

**Cost.** The shard stays with fewer replicas until the target has space. The choice of a target still ignores free space.
