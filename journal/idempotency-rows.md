# Rows of idempotency keys

## Problem

A review of `678d0f45` measured about 133 bytes per key, with a UUID as its name and a result of 8 bytes. At 150,000 transactions a second, three replicas
and 24 hours, that is 5.2 TB beside 2 TB of data. The row had the namespace (22 bytes), the name (36), the scope, a type and 16 bytes of the request's digest.

## Design

| Part | Bytes | Content |
|---|---|---|
| Namespace | 1 | An abbreviation that is not UTF-8, so no application has it |
| Partition key | 8 + 4 | SHA-256 of the name and the scope, and a suffix that gives the row the hash position of the name |
| Value | 8 + the result | SHA-256 of the name, the scope and the request's SHA-256 |

The suffix matters for compatibility. The rows of earlier releases are under the name, and any restore can bring them back, so each call must read them for ever.
On another shard they would add a participant to every transaction. The hash position is a bijection of a CRC-32C, so 4 bytes can select it.

## The sizes of the digests

Format 7 [adds 64 bits](bugs/short-request-digest.md) to the value digest of this table. A day at the peak has n = 1.3e10 keys, so about n^2 = 2^67 pairs coexist per day.

| Event | Needs | Probability | Effect |
|---|---|---|---|
| Two keys share a row | Equal hash positions and digests: 96 bits | 2^-29 per day, or once in a million years | The second gets `IdempotencyMismatchException`, and does not commit. It cannot get the other's result |
| A key replays another key's result | Also equal value digests, which cover the name and the scope: 160 bits | 2^-93 per day | A wrong replay |
| A key is reused for another request, unnoticed | Equal value digests: 64 bits | 2^-64 per reuse | The first result is returned |

The CRC is no cryptographic hash, so names with equal hash positions can be constructed, and the same name in two scopes has one. Such a pair still needs 64 equal
bits to share a row, and 128 for a replay. A caller can find two requests of its own with one digest in 2^32 steps, and then gets its own first result.

## Options

| Option | Result |
|---|---|
| 16 bytes of key and 16 of digest | About 71 bytes by calculation: a table entry has 39 bytes apart from the digests. Not built |
| A reserved namespace with a short name | Reserved names start with 11 bytes, and any shorter one may be in use. The hash position precedes it, so prefix compression does not remove it |
| A digest as the only source of the hash position | An additional participant, as above |

## Measurements

100,000 rows with a result of 8 bytes take 59.2 bytes each in their table. With 300,000 commits on a real node, all tables together fell from about 133 to 86 bytes per commit.
The same commits without a key take 27: 16 for the outcome, and the rest for the workload's own rows. In that pair of runs, the keys added 17.9 MB to the tables of rows, or 59.7 bytes each.

## Expiry

The aim was expiry without a scan. It is not met: a leader still pages through the rows eight times per retention, and deletes by transactions.

| Option | Result |
|---|---|
| An index by time | Its entry repeats the 12 bytes of the key, which exceeds 60 bytes. With only the hash position, each expiry is a random read. Not built |
| A namespace per period, dropped by range | Each call must read every period. At the peak, the keys occupy most hash positions, so the prefix filters would not spare those reads. Two periods double the space. Not built |
| A compaction filter below a logged bound | No work of its own, and the best candidate. The Java binding has no filter callback, though the library exports the C one. Rows would vanish without a transaction, which checksums, open snapshots, repairs and large results must all allow for. Not built |
| **A pass whose position follows the cluster time** | Chosen as the smallest correction |

By reading: each term used to start a pass at the first row, at 50,000 rows a second. At the peak a shard has 43 million, so terms shorter than 15 minutes scanned
all the time, and never reached the last rows. A term now reads one page, and then continues where the time says.

A second review kept the pass. One node with a retention of 600 s held a million keys, on a busy machine, in one run. Beyond its idle use, a pass cost 0.5 to 1.7 µs of CPU per row, so 4 to 14 µs in the life of a key.
While the keys expired, it used 25 µs for each, with the pass and the compiler. So the deletions cost more than the scan, and an index would keep them:

| Option | By calculation, per key |
|---|---|
| The pass | 0.5 KB of sequential reads, on the leader only |
| An index of hash positions | 62 bytes or more, and a random read of a block of 16 KiB |
| A local queue of row keys, which each replica deletes below a logged bound | No read and no transaction, but 73 bytes. Leader caches, checksums, repairs and feeds would each need a rule for rows that vanish, and the rows of earlier releases would still need the pass |

## A call that outlived its fence

The minimum retention of 600 s was chosen for delayed prepare requests only, which was a mistake. A tester paused a call with a timeout of an hour for 800 s. A repetition failed
definitely meanwhile, its fence expired, and the first call then committed. Keeping fences for 24 hours would not do: a later result replaces the fence, and expires too.
A call now starts no attempt after 600 s, by its monotonic clock or by the versions of its reads. That also closes the same gap for timeouts above 24 hours.
