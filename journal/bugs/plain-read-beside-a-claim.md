# An owner committed inside the reported range of its plain read

**Found by** seed 40174 of the simulator on `2d33cbc9`.

**Symptom.** A vote's `lower` was below a version that the shard had promised to the same attempt. The application could get a `validThrough` above its own commit
of that key. Serializability was not affected.

**Cause.** The attempt held the key's intent from a claim without a read. It then read the key plainly, in a request that claimed another key. The leader exempted the
owner from the promises of all keys of that request, but the client shortens the reported range only of a key that its read claims.

**Fix.** Only the claimed keys of a request are exempt.

**Test.** `ShardIntentTest.ordersOwnerAfterItsPlainReadBesideAnotherClaim`.

**Cost.** Not measured. Such an attempt commits above that read.
