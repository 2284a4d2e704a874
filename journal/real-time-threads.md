# Real-time priority for the threads on a request's path

## Problem

On 90 servers of 4 cores, a leader's loops waited in run queues for 40 to 53% of the time that they ran, at 2.4 busy cores. `SCHED_FIFO`, set from outside, lowered the
commit median by up to 5 ms, and a nice value gained nothing (`customer-peak.md`). One machine showed that the log threads are worse off: they wait twice as long as they run.
These guests boot with `sched_vcpu_pack`. If it does what its name says, it explains waits beside idle cores; that was not tested.

## Options

A script changed the policies of running processes every 3 or 4 s. Cells are medians of seconds, without the first after a change, and each table is one run of `234b8ff6` or a few commits later.

*Small nodes:* three nodes with 2 loops on 4, 3 and 3 cores, gathered leaders, and two half-busy processes beside each node, like the tunnels of separate machines. 100 blocking sessions and a proxy offer 12,000/s.

| Variant | Quiet host: commit p50 / p99 / end-to-end p99, ms | Run-queue wait of loops; logs; proxy, cores | Busy machine, tmpfs: the same latencies | The same waits |
|---|---|---|---|---|
| Default | 8.1 / 13.7 / 54 | 0.15; 0.29; 0.05 | 12.4 / 28.5 / 169 | 0.99; 0.16; 0.23 |
| `SCHED_FIFO` for the loops | 8.1 / 14.4 / 48 | 0.01; 0.30; 0.06 | 10.7 / 22.7 / 97 | 0.02; 0.90; 0.35 |
| Also the logs | 8.0 / 12.6 / 46 | 0.01; 0.03; 0.05 | 11.0 / 22.1 / 92 | 0.03; 0.02; 0.24 |
| **Also the proxy** | **7.8 / 12.2 / 43** | 0.01; 0.03; 0.00 | **10.1 / 18.4 / 76** | 0.04; 0.03; 0.00 |
| Slices of 0.3 ms for loops and 0.1 ms for logs, by `sched_setattr` | 8.0 / 13.1 / 49 | 0.11; 0.09; 0.06 | 11.4 / 23.9 / 103 | 0.59; 0.06; 0.28 |
| The same at nice -15 | 8.2 / 13.9 / 50 | 0.09; 0.08; 0.05 | 10.0 / 22.8 / 92, in lighter seconds | 0.12; 0.02; 0.02 |

Each cell has only 6 to 8 seconds. The next table has 36 for each row.

| 3 nodes with 4 loops on 16 cores, 60,000/s | Commit p50 / p99 / end-to-end p99, ms | Wait of loops; logs, cores |
|---|---|---|
| Default | 8.5 / 18.4 / 92 | 0.48; 1.03 |
| `SCHED_FIFO` for the loops | 8.0 / 16.2 / 124 | 0.09; 1.20 |
| Also the logs | 7.6 / 16.0 / 68 | 0.17; 0.19 |

**Loops alone are not enough:** a log thread then waits behind the loop that woke it.

| Rejected | Why |
|---|---|
| Short slices, which need no privilege from Linux 6.12 | About half of the gain, and a loop still waits for its turn after a long iteration. It would be a second mechanism, with a system call number for each architecture |
| `SCHED_IDLE` for all other threads | A starved Java thread blocks safepoints (`latency-spikes.md`), and other processes keep their priority |
| `SCHED_DEADLINE` | It stops a thread that has used its budget, even beside idle cores. Not measured |

## Why it starves nobody

`RealTimeScheduler` has a watchdog of a higher priority, which samples every 100 ms.

| Danger | Rule |
|---|---|
| Any number of such processes take all CPUs | After 3 samples in which the allowed CPUs were under 5% idle, all threads return to the default policy. With idle time, every other thread has got what it asked for, only later |
| A saturated or spinning thread holds one CPU, on which a kernel worker or a lock's holder waits | A thread that was runnable for 90% of a sample returns to the default policy. Its wait counts too, so it stays there. The highest steal of a CPU is subtracted from the sample, because CPU time excludes it |
| A loop starts a thread of the JVM, RocksDB or an executor | `SCHED_RESET_ON_FORK`. Only `CAP_SYS_NICE` may clear that flag, so the return to the default policy passes it too |
| A safepoint waits for a preempted thread | The real-time threads block at the same safepoint, which frees their CPUs |
| The probe of the host's delays waits behind its own loops, so a leader looks unhealthy | It has their policy |

A sample cost 1.1 ms on an overloaded machine, which is half of an idle node's budget. Below 5% of a core in all, the threads therefore keep the default policy, and a check costs 0.15 ms.

The worst case was measured on a busy machine: four threads on two CPUs begin to spin at once. Another thread there stalled for 940, 395, 117 and 300 ms, and all four then had the default policy.
In the first, the watchdog probably waited for a starved thread of the JVM, until the kernel's own protection ran it. With default loop counts, a node's loops cover only half of its CPUs.

An overloaded node or machine therefore behaves as before. A cgroup's CPU quota does not throttle real-time threads, so a unit with `CPUQuota` should drop `LimitRTPRIO`.
The path with `RLIMIT_RTPRIO` instead of the capability was not run, because the test machines do not allow raising that limit.

## On separate machines

On 90 servers, [alternating windows of one run](time-budget.md#the-gain-of-each-change) showed a median that is 1.2 ms lower, in ten of ten pairs, so the policy stays.
Earlier runs had shown no gain. On nine quiet servers, three alternating pairs showed neither a gain nor a loss. At full scale, leaders' loops waited 0.05 instead of 0.16 cores, but the tunnels' threads 2.3 instead of 0.6.
The hosts withheld 65 cores in that run, so the policy's share in the latter is unknown.
