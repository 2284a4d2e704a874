# New stored records had no new version of the directory

**Found by** a developer who compared the stored formats with those of `61f29af4`.

**Cause.** Log record type 11, version 2 of `end` and the removed addresses in the cluster map were added, and `node.meta` kept version 3.
A build of `61f29af4` took such a record for damage, moved the loops to `damaged/`, and ran empty.

**Fix.** `node.meta` has version 4. Builds of `5712d50`, `54dd0cf3` and `61f29af4` exit with 3 on such a directory, and the checksums of all its files stay the same.

**Test.** `ReleasedFilesTest.makesEarlierReleasesRefuseTheDirectoryBeforeItWritesItsLog`, which fails without the fix. That class now also opens files of both versions.

**Cost.** A directory cannot return to `61f29af4`.
