# The comparison of replicas could not finish on a large node

**Found by** a developer, from the code, in a search for reads whose timeout loses their progress. It was not run with that much data.

**Cause.** `status --verify-replicas` waited 10 minutes for all checksums of a node, which reads tens of gigabytes in that time. Later replies were lost, and the next round started over.

**Fix.** Each node gets one more second for each 20 MiB of its replicas. A silent or lagging node is still given up after 10 s.

**Test.** `ChecksumRoundTest.extendsTheTimeoutByTheSizeOfANode`.

**Cost.** A large node that answers probes, but whose checksum hangs, delays the command for longer.
