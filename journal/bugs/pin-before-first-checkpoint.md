# A backup that was killed early left its pin

**Found by** an independent tester, from the code.

**Cause.** Only the first checkpoint recorded the pin, so `--abandon` could not release it after an earlier kill. It lasted for `--pin-seconds`.

**Fix.** A backup or an export stores the id before it requests the pin. `--abandon` and a repetition release it.

**Test.** `OrphanedPinTest`.
