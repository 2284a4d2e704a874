package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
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
 * @param restoreLock the applied restore record, if that locks the shard
 */
public record ReplicaStatus(
    int shardId,
    Role role,
    boolean isCommitting,
    long term,
    long commitIndex,
    long appliedIndex,
    int undecidedCount,
    long maxUndecidedMillis,
    long sizeBytes,
    List<ContendedKey> contendedKeys,
    @Nullable RestoreRecord restoreLock)
    implements Encodable {
  /** The ordinals are part of the wire format. */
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

  /** Returns a copy that has no user data. */
  public ReplicaStatus withoutKeys() {
    return new ReplicaStatus(
        shardId,
        role,
        isCommitting,
        term,
        commitIndex,
        appliedIndex,
        undecidedCount,
        maxUndecidedMillis,
        sizeBytes,
        List.of(),
        restoreLock == null ? null : restoreLock.withoutOwnerAndBackup());
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    writer.writeEnum(role);
    writer.writeBoolean(isCommitting);
    writer.writeVarLong(term);
    writer.writeVarLong(commitIndex);
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(undecidedCount);
    writer.writeVarLong(maxUndecidedMillis);
    writer.writeVarLong(sizeBytes);
    writer.writeList(contendedKeys);
    writer.writeNullable(restoreLock);
  }

  public static ReplicaStatus decode(BinaryReader reader) {
    return new ReplicaStatus(
        reader.readVarInt(),
        reader.readEnum(Role.values()),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ContendedKey::decode),
        reader.readNullable(RestoreRecord::decode));
  }
}
