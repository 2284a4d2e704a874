# An import that was resumed after the upgrade kept superseded lines

**Found by** an independent tester. Release 0.1.0 started an import of a file with repeated keys. After the upgrade, `--resume` took the
import's own rows for an application's, and advised `--skip-existing`. That printed `COMPLETE`, with 1,000 of 5,000 keys at their first line's value.

**Cause.** `ImportWriter` recognizes its own rows by key lists, which 0.1.0 did not store.

**Fix.** A sequence with a position and without a key list shows such a job. It continues only with `--overwrite`, which is what 0.1.0 did.
A marker row keeps that rule after further interruptions. Overwriting without the flag would break the promise that only it changes existing values.

**Test.** `ImportTest.continuesImportWithoutKeyListsOnlyByOverwriting`.
