package io.intervalkv.raft;

/**
 * The state that must be durable before a replica sends a message that depends on it.
 *
 * @param votedFor the member that received this replica's vote in {@code term}, or 0
 * @param voteFloorTerm the replica votes for no log, including its own, that ends before this term
 */
public record HardState(long term, int votedFor, long voteFloorTerm) {
  public static final HardState INITIAL = new HardState(0, 0);

  public HardState(long term, int votedFor) {
    this(term, votedFor, 0);
  }
}
