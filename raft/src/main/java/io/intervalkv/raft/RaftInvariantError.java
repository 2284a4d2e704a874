package io.intervalkv.raft;

/** A broken consensus invariant. Continuing could lose data, so the node must stop. */
public final class RaftInvariantError extends Error {
  RaftInvariantError(String message) {
    super(message);
  }
}
