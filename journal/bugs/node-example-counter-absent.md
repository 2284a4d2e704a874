# The Node.js example read a counter as absent

**Found by** a tester. `getAllForUpdate` returned `undefined` for a counter, so a caller could overwrite it.

**Cause.** It returned only the `data` member of a row's value.

**Fix.** It returns a counter as a `BigInt`.

**Test.** "a counter is not read as an absent key" in `reservations.test.js`.
