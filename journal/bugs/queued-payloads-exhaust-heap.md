# The values of waiting calls exhaust the client's heap

**Found by** a review of the start queue, and reproduced on real processes. **Open.**

**Symptom.** A client with a heap of 1 GiB started 30,000 asynchronous writes of 64 KiB per second, and ended with `OutOfMemoryError`, with `runTransactionAsync` and with `commitAsync`.
At 30,000 writes of 16 KiB, or 5,000 of 64 KiB, it shed the excess and survived. Each case ran once.

**Cause.** The start queue counts a call as 1 to 3 KiB, and shedding begins only after about 1 s of growth. The heap was not profiled.

**No fix was tried.** The client cannot see what a body has captured before it runs. Counting buffered writes would bound only the start queue, and not the calls that wait for admission.
Shedding earlier would refuse finite bursts that fit.

**Test.** `QueuedPayloadTest.refusesLargeValuesBeforeTheyFillTheHeap` is expected to fail.
