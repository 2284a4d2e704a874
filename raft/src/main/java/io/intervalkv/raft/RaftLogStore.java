package io.intervalkv.raft;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of one replica. Writes are asynchronous and become durable in the order of the
 * calls. Callbacks run on the replica's thread, never during a call to this interface.
 */
public interface RaftLogStore {
  /** Appends {@code entry}, discarding any stored entries at or after its index. */
  void appendEntry(LogEntry entry);

  void saveHardState(HardState state);

  /**
   * Discards all entries. The next one follows {@code position}, which a durable snapshot covers.
   */
  void resetLog(LogPosition position);

  /** Runs {@code callback} once all earlier writes are durable. Callbacks run in call order. */
  void runAfterDurable(Runnable callback);

  /**
   * Reads consecutive, durable entries from {@code firstIndex}: at least one, then as many as fit
   * into {@code maxBytes}, and none after {@code lastIndex}. The result is empty if the entry at
   * {@code firstIndex} is no longer stored.
   */
  void readEntries(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /** Returns the position that precedes the first stored entry. */
  LogPosition getBasePosition();

  /**
   * Returns the index of {@link #getBasePosition} if a truncation or a snapshot has put the base
   * there, and 0 if a recovery has, by skipping entries that may not be secured.
   */
  default long getTruncatedIndex() {
    return getBasePosition().index();
  }

  /** Returns the limiter that all replicas of this thread share. */
  ReplayLimiter getReplayLimiter();

  /**
   * Offers the replica's entries in memory, from which the store may replace damaged ones.
   *
   * @param cache returns the entry at an index, or null
   */
  default void setEntryCache(LongFunction<@Nullable LogEntry> cache) {}
}
