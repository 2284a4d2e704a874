# `status --verify-replicas` waited up to 30 minutes for a stalled node

**Found by** a reader of the code.

**Cause.** A checksum can take minutes, so `ChecksumRound` waited 10 minutes for each of three rounds. It could not tell a long computation from a node
that was paused or cut off after the first status, or whose disk hung.

**Fix.** It asks each node for its status every 2 s. A node that is silent for 10 s, or whose remaining replicas lag for so long, counts as unreachable,
and the command exits with 4.

**Test.** `ChecksumRoundTest`.

**Cost.** A replica that lags for 10 s is not compared. A hung disk of a node without other replicas shows no lag, and still costs the 10 minutes once.
