# Reads of a held key throttled a healthy shard

**Found by** two independent testers, during the outage of another shard.

**Symptom.** 200 threads waited for one held key. Another session's reads of free keys fell from about 5,400 to 268 in 30 s, or were refused
141,800 times.

**Cause.** The waiting reads counted as running, so Little's law predicted a long queue. The measured latency of prepares should cap that
prediction, but without prepares the time since the last one was taken for a latency. 8,192 waiting reads would also have filled the queue
for all reads.

**Fix.** A read that waits for a vote whose recovery is due moves to `BlockedRequests`, which has its own bound and no effect on admission.
`LogDelayEstimator` counts time without a sample only while a prepare is pending, and lets old samples expire.

**Tests.** All three cases of `BlockedReadTest.servesOtherKeysWithoutDelay` failed before. The two scripts now give 5,355 reads with a
maximum of 10 ms, and no refusal.

**Cost.** Beyond 4,096 blocked reads per loop, further ones repeat with a backoff.
