# A command sometimes printed Netty's warning about a non-empty task queue

**Found by** `.ci/run` on 2 busy cores, in `ReleasedFilesTest.importsExportWithCertificates`.

**Symptom.** `undecided` over TLS succeeded, but printed "An event executor terminated with non-empty task queue (1)" while it closed its session.

**Cause.** Netty's `execute` checks for a shutdown and then enqueues, without a lock. If the loop runs its last tasks between these steps, it
drops the task and warns. Any other thread can cause this. With TLS, the listener for the termination of the handshake thread always submits a
task at about that time; the log does not show which task it was.

**Fix.** `DrainingIoLoop` counts the submissions in progress, and waits for them before the last run of the queue. Event loops and handshake
threads use it.

**Test.** `DrainingIoLoopTest` delays a task between the two steps. 3,000 shutdowns beside three submitting threads did not hit the race.

**Cost.** Two atomic additions for each task from another thread. Their effect on throughput was not measured.
