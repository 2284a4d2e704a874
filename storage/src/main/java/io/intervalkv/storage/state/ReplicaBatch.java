package io.intervalkv.storage.state;

import io.intervalkv.raft.AppliedPosition;

/**
 * One replica's engine batch, handed from the event loop to the writer thread.
 *
 * @param mutations those of the entries after the previous batch, through {@code position}
 * @param bounds the bounds at {@code position}
 */
record ReplicaBatch(AppliedPosition position, MutationBuffer mutations, RetentionBounds bounds) {}
