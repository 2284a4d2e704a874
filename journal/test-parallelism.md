# Running the tests in parallel

## Problem

`.ci/run` took 16 minutes on 32 cores. Maven ran one module and one test class at a time (14:40, of which `cli` 7:09), and
`bin/check-release` followed. Most `cli` tests wait for child JVMs, elections and timeouts, so most cores were idle.

## Changes

The runs after the changes shared the machine with other builds, at a load average of 20 to 47. Each figure is one run.

| Change | Before | After |
|---|---|---|
| One Surefire JVM per 5 cores; the `cli` module, with its compilation | 7:09 | 1:51 |
| One module per 4 cores; the sum of the modules' times against the wall time of the same run | 8:53 | 6:54 |
| `bin/check-release` beside the compilation of the first modules | 1:30 | hidden |
| `javac` with C1 only and the serial collector; the `raft` module, both variants at once | 59 s of CPU, 22.9 s | 38 s of CPU, 21.4 s |
| A [smaller heap](garbage-collector.md#the-default-heap-is-limited-per-core) for `server`; `ServerCommandTest` | 42 s | 18 s |
| All of `.ci/run` | 16 min | 7:15 |
| The same, with 75 more tests | | 8:16 |

Both counts round down to at least 1, so 2 cores run one test class at a time, and the release check before them.

The critical path is now the chain of modules: a module starts after the tests of its dependencies. Compiling everything first and
then testing all modules at once would shorten it, but was not tried: the tests of `server` have election timeouts of 100 ms, and
would compete with the clusters of `cli`.

## Ports

A test selected a free port, and bound it later. The port is also unbound while a test has stopped its node, so another JVM could
select it. No collision was observed; the change is a precaution. Options:

- A fixed range per Surefire JVM does not cover child processes, parallel modules or a second checkout.
- Lock files need a shared directory, with permissions for every user.
- `PortAllocator` binds the UDP port of the same number. The kernel releases it when the process exits. This was chosen.

## Modules that do not wait for each other

**Problem.** CI took 1,294 s on 32 cores, against a limit of 900. Maven starts a module only after the tests of its dependencies, and the longest chain has nine modules.

| Option | Result |
|---|---|
| An extension that packages before it tests (`maven-turbo-builder`) | Not available to this build |
| Fewer or smaller tests | Rejected: the cores were idle for much of the run |
| **Install all modules into a private repository, then test four at a time** | 732 s in one run beside other builds: 290 s of compilation, and 399 s for the slowest module |

The simulation runs at the lowest priority, because its result does not depend on real time. In that run, at a load average of 60, one test failed: a node's warm-up outlasted its timeout and had not yet deleted its files.

A second run, at a similar load, took 887 s, and that warm-up timed out in two tests. `cli` and `tools`, which both start real clusters, now run in turn.
