# Fuzzing

Problem: a node stops on any unexpected exception, so one bad frame, request or file must not reach one.

## Driver

Jazzer 0.30.0's standalone driver runs on JDK 25; it needs `jazzer-api` on the class path too. `jazzer-junit` was not
tried. The targets take a byte array, so a parameterized JUnit 6 test replays the corpus, and the build needs no Jazzer
dependency or agent.

## Runs

Own measurements, one core per target on a busy machine. Each row is the longest single run.

| Target | Time | Inputs | Coverage counters | Findings |
|---|---|---|---|---|
| WireFormat | 60 s | 2.6 million | 110 | None |
| Frame | 90 s | 6.3 million | 860 | None |
| Formation | 90 s | 7.4 million | 271 | None |
| ShardCommand | 60 s | 2.7 million | 332 | None |
| LogRecovery | 90 s | 1.9 million | 625 | None |
| SnapshotChunk | 90 s | 4.8 million | 487 | One, fixed before this run |
| TimeFrame; CheckState; MetadataCommand | 60 s each | 14.6; 2.0; 4.5 million | 78; 104; 259 | None |
| ShardLeader | 90 s | 178,000 | 3,520 | None; coverage was still growing |

## Findings

- A chunk with undecodable retention bounds was accepted, and loading the installed state then threw. Reading that code
  showed the same for a truncated vote key. `ChunkFormat` now checks both before it writes.
- With only an empty chunk as the seed, 2.6 million inputs missed this: the fuzzer did not guess a key prefix. With one
  valid entry of each type it took under 20 s. A run without a finding says little about code that no seed reaches.
- To check that ShardLeader can fail, a temporary patch removed the test that a decision lies in the vote's interval. The
  fuzzer reported the violated invariant within 40 s, from one seed.
- Jazzer's `--coverage_report` showed 0% for classes that every input runs, so it was not used.
- The corpus of Frame had become stale through format changes, and nothing failed, because a malformed input passes. It reached 386
  coverage counters. With one valid frame of each type it reaches 1,024, and 1,111 after 45 s without a finding. Its test now decodes those frames.

## The model test of range reads

`RangeReadModelTest` is seeded, not coverage-guided. It found two ways for an ordinary client to stop a node:

- A scan or an enumeration rebuilt each key in the default namespace first, whose name has 7 bytes. A key of nearly
  4,096 bytes in a shorter namespace then exceeded the limit.
- A long partition key with a long bound of zero bytes, which the encoding doubles, overflowed the 10 KiB bound buffer of
  the RocksDB cursor. The memory engine has no such buffer, so the simulator could not have found it.

The cursor changes RocksDB's iterator bounds in place. RocksDB's source provides for that before a seek: `DBIter` keeps
pointers to the bounds, and the level and block iterators repeat their cached comparisons because "MyRocks may update
iterate bounds between seek". Release 11.8.1 has the same code. Run the model test after each upgrade.
