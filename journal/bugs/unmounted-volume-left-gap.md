# A continuous backup continued behind a gap

**Found by** an independent tester. The backup's volume was away for 5 s. The process then reported "restorable" for ever, but no later time could be restored.

**Cause.** Each segment created its missing directories, here below the mount point. Nothing checked that its predecessor was in the same location, and a restart continued after the highest index.

**Fix.** A directory that has existed is not created again. Each segment first checks for the plan or the manifest, whose absence is an outage, and reads its predecessor's trailer. A start refuses a gap.
Filling a gap was rejected: the new segments would not end at the cursor of the next old one.

**The same kind.** An outage of the store during the snapshot ended the process, against the manual. It now repeats the copy, and renews its pin meanwhile.

**Tests.** The last three cases of `ContinuousBackupTest`.

**Cost.** Five small reads per segment.
