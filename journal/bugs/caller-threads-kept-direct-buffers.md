# Each calling thread kept a large direct buffer

**Found by** an independent tester, as a regression of [the lock-free allocator](sessions-shared-locks.md). It was in no release.
The threads of a pool committed one value of 300 kB each. On Java 17 with `-Xmx128m`, commits failed with `OutOfMemoryError` from about the 553rd thread.

**Cause.** A blocking caller runs its session's loop, and so reads and writes the sockets. The JDK copies a heap buffer to a direct one of the same size, which the thread keeps until it ends.
That was 256 KiB for each thread, and 112 KiB with TLS. Java 25 keeps them too, but outside `MaxDirectMemorySize` and the MXBean.

**Fix.** Each session has one `StagingBuffer`, through which its heap buffers are read and written. It has 4 KiB, and 64 KiB after the first larger transfer. It needs no lock.
Netty's pipeline reaches it through a `FileRegion`, the only message that writes itself, which works for TCP and Unix sockets alike.
Small slices of the heap buffer were not tried: each thread would still keep one, and a large write would take more system calls.

**Test.** `TlsConnectionTest.leavesNoDirectBufferOnTheCallerOfASession`, with and without TLS. The tester's script passes.

| Measured on a shared machine | Before | After |
|---|---|---|
| Direct memory after 300 threads, Java 17 | 69 MiB; with TLS 18 | Under 1 MiB |
| Resident memory of that process, Java 25 | 257 MiB; with TLS 259 | 191 MiB; with TLS 249 |
| CPU time of the client's threads per small commit, one caller, alternating runs | 115, 110 and 144 µs | 136, 99 and 120 µs |
| The same with TLS | 134, 105 and 132 µs | 126, 116 and 125 µs |

**Cost.** A session keeps 4 or 64 KiB of direct memory until it is collected. A system call writes at most 64 KiB, or one TLS record. The throughput of large values was not measured.
