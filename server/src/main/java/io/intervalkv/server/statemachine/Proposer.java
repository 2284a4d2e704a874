package io.intervalkv.server.statemachine;

/** Appends to the log during one term of leadership. */
public interface Proposer {
  /** The result of {@link #propose} if the term is ending. {@link LeaderService#stop} follows. */
  long REFUSED = -1;

  /**
   * Appends a command entry. It is never applied during this call.
   *
   * @return the entry's index, or {@link #REFUSED}, after which all proposals are refused
   */
  long propose(byte[] payload);
}
