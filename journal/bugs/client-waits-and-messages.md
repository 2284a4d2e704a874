# Smaller faults of the client and the proxy

Independent testers and reviewers read these from the code. Each test shows its fault without the fix.

| Fault | Cause and fix | Test |
|---|---|---|
| A read of `beginTransaction` outlasted its timeout | A later concurrent read replaced the shared deadline. The oldest pending call now sets it | `FailureIsolationTest.endsAReadByItsOwnTimeoutAlthoughALaterOneJoinsIt` |
| A refused reservation was repeated once per round trip | It now backs off from 10 to 250 ms, counted from its last request | `AdmissionTest.backsOffAfterARefusedReservation` |
| A read of a held key timed out with `NOT_LEADER` | The followers' answers to searches replaced the leader's. They no longer do, and a request keeps its own expired wait | `ShardRouterTest.blamesNoFollowerForARequestThatWaitsForAKey` |
| On a proxy, large frames for a paused node blocked those for healthy ones | A backlogged stream got memory, but no credit to use it. It now gets neither | `MultiplexingTest.grantsNoLargeFrameToABackloggedConnection` |

Two more reports are limits, which the manual now states. A proxy has at most 131,072 streams, and refuses more with that reason. And repeating an idempotent call
cannot succeed on a closed session, which must not claim that the request failed either; the exception's cause tells the caller.
