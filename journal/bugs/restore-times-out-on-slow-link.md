# A restore over a link with a round trip of 1 s does not finish

**Open. Found by** a rerun of an independent tester's script for another bug, on `38b4126d`. Machine 0 of a restore reached the cluster through a proxy, behind a relay that delays its requests by 1 s. It wrote no row in 120 s, and exited with
`the read timed out on shard 1`. The cluster stayed locked, and nothing was lost.

It is a regression: the script passed on `323e55bf` in one run, and did not finish in two runs on `38b4126d` and one on `dc0bdfd6`. `get`, `put` and `scan` succeed over the same link.

**Cause.** Not traced. Candidates are the version query of each default snapshot, which counts a shard as silent after 1 s, and the two new round trips of a connection: the wait for the format version, and the session's name behind a proxy.

There is no test yet.
