# The gateway reported a refused expiry as an unknown outcome

**Found by** an independent tester. Before `upgrade finalize`, a package's write with a TTL ran again and again until its timeout.

**Cause.** The client refuses such a write after its abort, with a plain `DatabaseException`. The gateway took each unclassified error of a commit for an internal one, which says nothing about the outcome.

**Fix.** That exception is definite if the stream's last attempt has aborted. The class alone would not prove that, because an internal error can have any class.

**Test.** `ReleasedFilesTest.opensDataDirectoriesAndThenItsOwnAdditionsWithMoreLoops`, with the files of 0.3.0.
