package io.intervalkv.storage.state;

import io.intervalkv.raft.AppliedPosition;

/**
 * One replica's part of an engine batch, handed from the event loop to the writer thread.
 *
 * @param mutations those of the entries after the previous batch, through {@code position}
 * @param bounds the bounds at {@code position}
 * @param deletionBounds at most {@code bounds}; lower while earlier reads are in progress
 */
record ReplicaBatch(
    AppliedPosition position,
    MutationBuffer mutations,
    RetentionBounds bounds,
    RetentionBounds deletionBounds) {}
