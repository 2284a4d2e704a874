# Starting 0.1.0 after an upgrade emptied every node

**Found by** an independent tester. Three upgraded nodes were stopped, and started with 0.1.0. Each logged `unknown RecordType 8`, moved its
data to `damaged/` and ran empty. Afterwards the new release served no row either.

**Cause.** The only guard was state format 4, which was written without a flush. The disk kept version 3 until writes caused one. The log
had gained a record type and kept its version, so 0.1.0 took it for corrupt.

**Fix.** Every release reads `node.meta` before any other file, and stops at an unknown version. Both copies now get version 3 when the node
loads its record, which precedes the opening of any log or state store. So one durable version guards all formats of the directory, against
`5712d50` and `54dd0cf3`. Flushing the state's version was rejected: a log record can precede it, and a repair starts a database without one.

**Test.** `ReleasedFilesTest.makesEarlierReleasesRefuseTheDirectoryBeforeItWritesItsLog`, on data of both releases.

**Cost.** A directory cannot return to either release once this one has started on it.
