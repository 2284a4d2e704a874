# A machine without CPU time kept thousands of calls running

**Found by** a developer, in the [runs at full scale](../time-budget.md#what-breaks-first). **Partly fixed:** see "Open".

**Symptom.** After a burst, or during the warm-up of its JVM, a machine of blocking sessions stayed at about half of its load for 9 s or more. Commits took 100 to 900 ms, up to 75% aborted, and some outcomes were unknown.

**Cause.** Three cores commit 16,000 a second while about 500 calls run, but 2,000 to 6,000 while 6,000 or more do: the sessions' background threads then replace the carriers, and slow commits conflict.
The limiter kept that second state, as a patch showed that printed the state of all sessions each second:

- A quiet session's proven rate follows its peaks, and reached twice its served rate. So many sessions saw no excess, and tolerated 16 times the delay.
- Without an excess, each quick probe doubled a closed window and started the next probe at once. Saturated windows grew from 10 to 300 calls in two seconds.
- The sessions with an excess fell to a few calls, accepted the others' delay after 300 ms, and opened their windows too.

**Fix.** `CpuShortage` holds for 2 s after late probes, if the session sheds or all commits have been slow for 400 ms. The window then doubles only up to 1.2 times the count that the proven rate needs, and keeps commits fast above that.
It accepts a delay only after 2 s and stays saturated, a shed backlog proves no rate, and the queue holds 1 instead of 2 s. After late probes alone, the factor is 5.

**Runs.** 106 blocking sessions and a proxy on 3 cores, with a burst from 8,000 to 24,000/s for 6 s. "Stalls" stops 50 sessions at 3,750/s for 45% of the time. Two or three runs shared a 32-core machine, whose host withheld CPU time in some periods, so the rows are noisy.

| Variant | Commits in the 8 s after the burst, thousands a second | Unknown | Refused under stalls, % |
|---|---|---|---|
| `38867064` | 5.4 to 10.6, at a median of 37 to 186 ms | 32 | 0; 0; 0; 0.6 |
| A shedding session is strict, and a saturated window doubles once per commit | 4.8 to 6.6 | 35 | Not run |
| Every saturated window is strict | All, with the limits after 2 s | 0 | 10.8 |
| The factor 1.2 for every saturated window | All, with the limits after 3 to 4 s, twice | 0 | 7.2 |
| The same, with a factor that rises while probes find an idle core | All, after 2 and 3 s | 0 | 18.3; 0.1 |
| The factor 1.2 only while the session sheds | 5.8 to 7.7; all, after 6 s | 3; 0 | 0 |
| Also after slow commits | 4.8 to 7.2; 3.1 to 5.8 | 4; 8 | 5.1 |
| **Also the factor 5** | All, after 2 and 3 s | 0 | 0; 4.3 |

Most variants also had a [pause of the shedding](gradual-fixed-concurrency-is-shed.md). The final build lacks it, and applies the shorter queue and the rule on the proven rate only during a shortage. It ran beside `38867064`, once for each row:

| Load | `38867064` | Final |
|---|---|---|
| A burst to 16,000/s for 8 s | 40% failed, 413 unknown; 810 to 6,772 commits/s in the 10 s afterward | 17% failed, none unknown; 7,710 or more, and a p99 under 100 ms after 4 s, but 250 ms again later |
| The burst to 24,000/s, while both builds committed only 2,800 to 5,600 of 8,000/s before it, probably because of the host | 66% failed, 36 unknown | **62% failed, 8 unknown** |
| Stalls | 0.6% refused | 0.02% |
| [Two pauses of the proxy](collapse-after-proxy-pause.md): seconds below half of the rate; the longest call | 8 and 1; 19.4 s | **4 and 1; 12.7 s** |

**Wrong guess.** The first bound left the immediate probes in place. A window at its bound then probed continuously, which took half a core in each process.

**Test.** `CallWindowTest.boundsTheUsualLoadWhileItsMachineLacksCpuTime`, and `servesTheUsualLoadWhileItsMachineStalls` for the opposite case. The simulator has no carriers, and does not show the collapse.

**Cost.** A machine whose host delays all its commits runs few calls for 2 s, and can refuse some. That was not measured at full scale.

**Open.** The limits hold after 2 to 4 s at best, and the second row above did not recover. The backlog of a paused proxy is served oldest first, for over 15 s. The goodput in a burst is about two thirds of the peak. A cold JVM still refuses calls for several seconds.
