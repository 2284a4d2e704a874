# A closed stdin crashed the JVM

**Found by** an independent tester, with `put KEY --value-file - <&-`.

**Cause.** The JVM opened one of its own files as descriptor 0. `put` read that file as stdin, and closed it.

**Fix.** The launcher opens the root directory on each closed standard descriptor, so reads and writes still fail. With `/dev/null`, `put` would store an empty value.
`put` now exits with 3, and names `--value-file`. A closed stderr was not affected here: Bash leaves the script open on it, read-only.

**Tests.** `LauncherTest.reportsClosedStdinWithTheRealJvm`, `reservesClosedDescriptorWithoutMakingItUsable`.

**Cost.** None was measured.
