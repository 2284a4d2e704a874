# A torn sector could damage synced batches

**Found by** an audit of the log's assumptions. `TornSectorTest` cuts the power during each write in turn, on a disk that then loses each 4 KiB
sector of that write. The log of the previous version failed it. It was not shown on a real disk.

**Cause.** Three writes touched sectors with synced data: a batch began where its predecessor ended, the first batch shared a sector with the segment's
header, and recovery wrote the last batch again in place. A power loss hits all nodes at once, so this could damage a majority.

**Fix.** In segment format 2, the header and each batch start at a multiple of 4 KiB. The padding has no checksum, so its damage costs nothing.
Recovery leaves the last batch alone if the [end record](../damaged-log-tail.md) covers it, and otherwise replaces the segment with a synced copy.
Segments of format 1 are read as before, and never appended to.

The correction of a flipped bit still writes in place. A power loss during that one write is damage that the end record or a later batch reveals.

**Cost.** The kernel already wrote whole pages, so the disk gets no more bytes. But a small batch now takes 4 KiB of the 256 MiB that are retained for
lagging followers, which is at most 65,536 batches. Under a light load, a returning node needs a snapshot sooner. A start after a power loss copies up to one segment.

The scripted simulations use segments of 64 KiB, and a sector that is smaller by the same factor, so their timing is unchanged. With sectors of 512 bytes
in those segments, 7 of 40 failovers from a stalling leader took over 200 ms, and with 4 KiB in 1 MiB one did, against none before. The cause was not traced.
The random simulations use sectors of 64 to 256 bytes.
