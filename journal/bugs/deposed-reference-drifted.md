# A deposed reference drifted out of its successor's bounds

**Found by** the simulator: seed 95004048 on `fe8b5736`, one of 10,000. A synchronized node's upper bound was 31 µs below another's lower bound.

**Cause.** A reference publishes its exact time until its lease ends, for up to 4 s after another has taken over. The successor took over its own interval, and kept that width.
But the two times drift apart by up to 700 ppm, since both oscillators err and both references steer. That can reach 2.8 ms, and the interval was 0.6 ms wide. The pause in that seed only kept the old reference from stepping down.

**Fix.** A reference's samples are exact for 1.1 s after the proposal of its last committed grant, and then widen by 700 ppm on each side. A successor widens its interval by the drift of what remains of those 1.1 s, at most 0.8 ms on each side.
Messages and formats are unchanged. A deposed reference of 0.3.0 does not widen, so only its first 1.1 s are covered.

| Option, not built | Why not |
|---|---|
| The successor's bounds widen over time, like those of any node | It later narrows to its upper end, which must not rise faster than the other nodes extend it |
| The successor alone covers the whole lease | 2.8 ms on each side would make most failovers a step for nodes in holdover |
| No steering after a takeover | The oscillators alone differ by 300 ppm |

**Cost.** In the simulator, over 60 failovers on nine nodes with a latency of 200 µs, a blind write in the seconds after a failover took 3.8 ms instead of 3.0, and 2.5 instead of 2.3 ms before the next one. One failover counted as a step, and none before.

**Test.** `TimeReferenceTest.crossesNoBoundOfADeposedReference` fails in all six cases without the fix.
