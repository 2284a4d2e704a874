package io.intervalkv.raft;

/**
 * The state that must be durable before a replica sends a message that depends on it.
 *
 * @param votedFor the member that received this replica's vote in {@code term}, or 0
 */
public record HardState(long term, int votedFor) {
  public static final HardState INITIAL = new HardState(0, 0);
}
