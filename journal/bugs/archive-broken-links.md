# The archive's manual had broken links

**Found by** an independent tester. Eleven relative links had no target.

**Cause.** They point to the journal and to source files, which the archive omitted.

**Fix.** The archive includes those files at the same paths.

**Test.** `check_links` in `bin/check-release`.

**Cost.** The archive has more text files.
