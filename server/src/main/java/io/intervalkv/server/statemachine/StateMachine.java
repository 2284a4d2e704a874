package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.RestoreRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The application of one Raft group, confined to its event loop. An instance starts from a {@link
 * ShardState.MemoryImage}, and is replaced when a snapshot is installed.
 */
public interface StateMachine {
  /** Applies the payload of the committed command entry at {@code index}, in log order. */
  void applyCommand(long index, byte[] payload);

  /** Called once this replica leads and has applied an entry of its own term. */
  LeaderService startLeading(Proposer proposer);

  /**
   * Like {@link #startLeading(Proposer)}. The caller asserts that no leader has served since the
   * export of {@code inheritedState}, and that the log has exactly the commands of that leader.
   */
  default LeaderService startLeading(Proposer proposer, LeaderState inheritedState) {
    return startLeading(proposer);
  }

  /** Sets whether the replica keeps a leader's cache current while it follows. */
  default void setStandby(boolean isStandby) {}

  /** Loads the rows of {@code keys} into the cache of a standby. */
  default void prefetchRows(List<Key> keys) {}

  /** Returns false while a standby still fills its cache. */
  default boolean isCacheWarm() {
    return true;
  }

  /** Returns the count of votes in the applied log that have no decision. */
  int getUndecidedCount();

  /** Returns the approximate heap of those votes. */
  default long getUndecidedBytes() {
    return 0;
  }

  /** Returns the unexpired snapshot pins of the applied log. */
  default List<PinStatus> listPins() {
    return List.of();
  }

  /** Returns whether the applied log has a pin or a feed. */
  default boolean hasPinOrFeed() {
    return false;
  }

  /** Returns the applied restore record if it locks the shard, or null. */
  default @Nullable RestoreRecord findRestoreLock() {
    return null;
  }
}
