package io.intervalkv.client.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica.
 *
 * @param isCommitting whether it serves as the leader, a quorum stores its entries, and no entry
 *     has waited for seconds to be committed and applied
 * @param undecidedCount votes in the applied log that have no decision
 * @param maxUndecidedMillis the longest time from a vote to its decision, or to now, among votes
 *     that were undecided on this replica in the last 5 seconds; 0 unless it is the leader
 * @param sizeBytes an estimate of its rows and outcomes on disk, up to 10 seconds old
 * @param contendedKeys the most contended keys, in descending order; empty unless it is the leader
 * @param restoreLock null unless a restore locks the shard
 */
public record ReplicaDetails(
    int shardId,
    Role role,
    boolean isCommitting,
    long term,
    long commitIndex,
    long appliedIndex,
    int undecidedCount,
    long maxUndecidedMillis,
    long sizeBytes,
    List<KeyContention> contendedKeys,
    @Nullable RestoreDetails restoreLock) {
  /** What a replica contributes to its shard. */
  public enum Role {
    /** Serves requests. */
    LEADER,
    /** Votes, and is in contact with a leader. */
    FOLLOWER,
    /** Votes, but knows no serving leader. */
    CANDIDATE,
    /** Does not vote until it has caught up. */
    RECOVERING,
    /** Votes and knows a leader, but is seconds behind it, or has not caught up since its start. */
    LAGGING,
    /** Has met a checksum error in its state, and serves nothing until that is repaired. */
    DAMAGED,
    /** Votes and stores new entries, but serves nothing until it has received its missing rows. */
    REPAIRING;

    /** Returns whether the replica could take part in a commit at once. */
    public boolean isHealthy() {
      return this == LEADER || this == FOLLOWER;
    }
  }
}
