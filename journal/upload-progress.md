# Leases and recovery delays from observed progress

## Problem

An independent tester showed two legal transactions that never committed on a healthy cluster: [4 MiB over 20 Mbit/s](bugs/slow-upload-aborted-by-recovery.md), and [15 MiB beside a contended key](bugs/intent-expired-during-large-commit.md).
The recovery delay assumed 10 MB/s, and the lease a commit of 300 ms. Longer constants would hold a dead client's keys for longer.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| The client renews its votes | A renewal waits behind the large frame on the same connection. It adds frames exactly when nodes are saturated, and a client that cannot reach one participant would hold the keys of the others |
| A retry names the duration of the last upload | A dead client then holds its keys for that long, and the first upload is always wasted |
| The resolver names the client's session, whose connection the other participant inspects | **Wrong guess:** each node draws its own id for a session |
| Send the large prepares first | Two large prepares of different sizes have the same problem |
| **The reservation announces the upload** | It exists already, so the format is unchanged, and clients of 0.3.0 benefit |

## Design

A commit that reserves now sends a `Reserve` to every participant with an access, and waits for the replies. A small one is answered at once. Each loop remembers the id and its connection in `UploadTable`.
The transport already records when a connection last received a part of a frame. That time counts for all shards of the loop, because their prepares may wait behind the frame.

- A participant without a record logs no rejection until 700 ms after the last progress. It answers *forgotten*, from which resolvers of all releases decide nothing, and they ask again after 100 ms. During the logging of the values, it answers with the vote.
- The intents of that connection and start time last until 300 ms after the last progress, and then until the vote.
- A closed connection, an abort and twice the reservation's timeout end this. An outcome query and the client's own `Resolve` ignore it.

The assumed rate remains only where no progress is visible: without an announcement, in format 6, and through a follower's relay.

**A regression of the first version,** found by an independent tester: through a proxy with a link of 100 Mbit/s to its client, 15 MB aborted in each attempt. A proxy forwards only whole frames, so the node saw no progress, and the assumed rate was gone.
The proxy now reports the progress of a session's frame to the node. The tests are `ForwardedConnectionTest.reportsTheProgressOfASessionsFrameToTheNode`, `NettyTransportTest.recordsTheProgressThatAProxyReportsToANode`
and `StarvationTest.assumesARateForAnUploadInTheEarlierFormat`. The relay has none. On real processes, all eight calls at 12 and 3 MB/s then committed in their first attempt.

Clients of 0.3.0 also pass the scripts of the two bugs above, and those of the protected retry and the shared intent.

## Costs and limits

- The keys of the shards that have voted stay held for the whole upload.
- From 256 KiB, a commit takes one more round trip also if each of its prepares is small. So does a retry from 32 KiB. A small commit is unchanged.
- A protected attempt keeps its intents while it waits for its reservation.
- Parts have up to 32 KiB. By calculation, recovery therefore waits on links above 0.4 Mbit/s, and an intent lasts above 0.9 Mbit/s.
- The progress may be that of another transaction of the session, which can extend the hold of a failed commit until the announcement ends.
- A small transaction behind another one's upload has no announcement, and can be aborted until that upload ends. A new leader on another loop has none either.

## The cost for a hot key

`bench hot-key --seconds 15` on 32 idle cores, in three alternating runs of each build. The figures are commits a second; no run had an abort or a failure. The suspected loss of a quarter did not show.

| Options | `a048fa77` | `5b74fc13` |
|---|---|---|
| `--clients 8 --round-trip-ms 2` | 96, 99, 99 | 90, 103, 108 |
| `--clients 64 --round-trip-ms 2` | 94, 104, 102 | 103, 99, 109 |
| `--clients 8` | 617, 748, 730 | 621, 691, 741 |
