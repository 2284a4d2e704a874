# An archive that was extracted over an older release started no node

**Found by** an independent tester, who repeated the documented `tar` command over 0.1.0. `server --check` passed, but `server` and `get` failed with `NoSuchMethodError`.

**Cause.** Jar names have versions, so the old jars stayed, and the launcher loaded `lib/*`.

**Fix.** The jars are in `lib/VERSION`, which the file `lib/version` names. A list of jars would not also cover a return to 0.1.0, whose launcher loads `lib/*`.

**Test.** `LauncherTest.ignoresTheJarsOfOtherReleases`. `bin/check-release` runs the real archive.

**Cost.** The archive's layout changed. The old jars stay on disk until they are deleted.
