# A pin that low disk space ended did not always name the node

**Found by** the simulator, in about one of 600 seeds, once it injected low disk space.

**Cause.** Each shard pins its own current version, and the token has the highest. A shard named the cause only for versions below the last limit of the shortage.
If that limit fell between the shard's version and the token's, the pin ended, and its reads and renewals failed with a plain `SnapshotTooOldException`.

**Fix.** The message also names the shortage for versions up to 10 s above the limit, which is the default timeout of a pin's creation.

**Test.** `PinDiskSpaceTest.namesTheNodeForAPinThatReachedTheShardsAtDifferentTimes`.

**Cost.** A snapshot from those 10 s that expires as usual also gets the note about the shortage.
