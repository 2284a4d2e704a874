# A gateway of 0.3.0 turned an expiring row into a permanent one

**Found by** an independent tester of the rolling upgrade. `put(ttl=...)` of the Python package committed through an old gateway, and the row never expired.

**Cause.** The TTL was a new field beside `put`, and Protocol Buffers ignores an unknown field.

**Fix.** An expiring put is its own mutation. An old gateway sees a write without a mutation, and refuses the transaction. The field was never released.

**Tests.** `ReadChangesTest` and the conformance suite use the new mutation. CI has no build of 0.3.0, so only the tester's script shows the old gateway's refusal.

The same tester showed that a consumer of 0.3.0 refuses a cursor with checksums. Its parser permits no further field, so the changelog has that step.
