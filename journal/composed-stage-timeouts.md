# A timeout after `thenCompose` read as a rollback

An independent tester put `orTimeout` on `lookup.thenCompose(booking)`. It gave a plain `TimeoutException`, and the booking committed a second later.

**Cause.** A dependent stage knew only the gate of the first future.

**Fix.** Each stage has a `StageScope`: the gates of everything that it waits for. The two-stage methods merge scopes. While a function of `thenCompose` runs, a thread-local
variable registers the calls that it makes, before they send anything. So they are covered behind `allOf` too, and start cancelled if the timeout came first.

- Skipping the function after a timeout was rejected. It would also cancel a plain read that other stages share.
- If the transactions have ended and the stage waits for other code, that code may commit. The timeout is then an unknown outcome with a placeholder id.
- If an earlier transaction committed and the last one rolled back, the id is a placeholder too. The earlier id would answer "committed".

A transaction that a foreign callback starts after a snapshot read remains invisible: nothing connects it with the stage.

**Test.** `ComposedStageTest`.
