# A leader with an earlier map refused the new format for good

**Found by** the simulator, in seed 94001841 on `4f040080`. An idempotent call failed 2.5 s after `upgrade finalize` had completed.

**Cause.** The session had the map that activates format 7, and sent a long digest. Lost frames had kept that map from the shard's leader, which answered `INVALID_REQUEST`, a final error.
A row with an expiry takes the same path. No other shard request depends on the receiver's map in this way: the metadata leader checks grants against its own committed map.

**Fix.** The leader answers `NOT_READY`, so the session repeats the request until gossip has delivered the map.

**Test.** `FormatActivationTest` withholds the map from one leader, and fails without the fix. It replaces the seed, which any shifted random draw would have hidden.

**Cost.** None. Accepting the value was the other option, but a shard would then raise its format on a client's word.

**A regression,** found by an independent tester: before the finalization, a write with an expiry was repeated until its timeout, and ended as unknown. The wrong guess was that a session checks its own map first; for an expiry, it does so only after an abort.
The leader now answers `NOT_READY` only if the request's map is later than its own. `ReleasedFeedTest` had passed, because the unknown outcome's message also named `upgrade finalize`; it now checks the exception's class too.
