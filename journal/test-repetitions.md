# Repetitions of the tests with real threads, sockets or processes

Each run was one test class in a new JVM, with more such JVMs than cores, on 4 and then 8 cores, for 48 minutes. Short classes ran more often.
The builds were `68f60056` and then `04237ad8`, with the changes to two tests below and to the limit of deleted ranges.

| Module | Classes | Runs | Fewest runs of a class | Median | Classes with 20 or more | Failed runs |
|---|---|---|---|---|---|---|
| `admin` | 3 | 46 | 6 | 20 | 2 | 0 |
| `backup` | 13 | 202 | 4 | 19 | 6 | 0 |
| `certificates` | 1 | 5 | 5 | 5 | 0 | 0 |
| `cli` | 29 | 207 | 1 | 4 | 3 | 0 |
| `client` | 9 | 139 | 3 | 18 | 4 | 0 |
| `gateway` | 14 | 167 | 4 | 10 | 1 | 0 |
| `server` | 9 | 431 | 2 | 20 | 6 | 5 |
| `storage` | 19 | 267 | 2 | 17 | 8 | 0 |
| `testkit` | 1 | 8 | 8 | 8 | 0 | 0 |
| `tools` | 6 | 15 | 2 | 2 | 0 | 0 |
| `transport` | 9 | 116 | 3 | 13 | 3 | 0 |

`local-cluster` has no tests of its own. All failures were in two classes, before their fixes:

| Class | Failed runs | Runs after the fix, all passed | Cause |
|---|---|---|---|
| `StateDirectoryTest` | 2 | 40 | [A background compaction](bugs/manifest-test-raced-with-compaction.md) |
| `NodeServerTest` | 3 | 100, and 60 of the method alone | [An obsolete segment](bugs/log-test-damaged-obsolete-segment.md) |

The long classes of `cli` and `tools` ran only a few times, which says little about rare failures.

## Second pass

The build was `d943f1e7`, with the stricter `NodeServerTest` and `StateDirectoryTest`. For an hour, 5 to 12 JVMs shared 4 cores, shortest class first.
A class repeated in one JVM, unless it has a static cluster. After 13 minutes, new JVMs used only the C1 compiler. A text search selected the classes,
so some of the short ones have no threads. 7 long deterministic ones were left out.

| Runs of each class | Classes | Failed runs |
|---|---|---|
| 20 | 89 | 0 |
| Fewer | `ProxyCommandTest` (14), `ExitCodeTest` (12), `TlsCommandsTest` (10), `BenchWorkloadsTest` (11), `NodeCommandTest` (9) | 0 |
| None | `BackupUnderLoadTest`, `ServerCommandTest`, `GatewayCommandTest`, `EnvironmentFaultTest`, `LocalFaultTest`, `BlockingApiTest`, `VerificationRunTest`, `BenchCommandTest`, `RocksDbLimitsTest`, `ClientCommandsTest`, `DiskFaultProcessTest`, `ClusterCommandTest`, `ReleasedFilesTest`, `TransferCommandsTest`, `ThreeNodeClusterTest` | |

The table omits three earlier runs of `GatewayLimitsTest` at a lowered priority, where the class took 17 times its usual time. In all three, the largest
transaction did not commit. A fourth such run printed the reason: its default timeout of 10 s had expired. That test usually takes 1.6 s, and keeps its timeout.
Its 20 counted runs had normal priority and fewer JVMs beside them, while most other classes kept the lowered one.
The table also omits the first repetitions of `InterruptionTest`, which failed because one JVM reused its closed static cluster.
