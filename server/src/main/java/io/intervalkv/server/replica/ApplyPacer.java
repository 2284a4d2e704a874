package io.intervalkv.server.replica;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.RaftRole;
import java.util.function.LongSupplier;

/**
 * Keeps the entries that one replica applies from delaying more urgent work of its loop. A follower
 * applies them after it has synced and acknowledged the new ones, because only that is on the path
 * of a commit. See journal/shared-threads.md.
 */
final class ApplyPacer {
  /** A replica yields to the loop after applying this much, so that a replay delays no ping. */
  private static final int QUANTUM_BYTES = 256 << 10;

  private final EventLoop loop;
  private final LongSupplier commitIndex;
  private final Runnable resumeTask;
  private long quantumBytes;

  /** A follower applies the entries through this index without a further delay. */
  private long releasedIndex;

  private long lastTickCommitIndex;
  private boolean isReleaseScheduled;

  /**
   * @param resumeTask makes Raft offer a declined entry again
   */
  ApplyPacer(EventLoop loop, LongSupplier commitIndex, Runnable resumeTask) {
    this.loop = loop;
    this.commitIndex = commitIndex;
    this.resumeTask = resumeTask;
  }

  /**
   * Returns whether {@code entry} may be applied now.
   *
   * @param isLogDurable if false, the caller must offer the entry again after the sync
   */
  boolean admitEntry(LogEntry entry, RaftRole role, boolean isLogDurable) {
    if (role != RaftRole.FOLLOWER || entry.index() <= releasedIndex) {
      return quantumBytes < QUANTUM_BYTES;
    }
    if (!isReleaseScheduled && isLogDurable) {
      isReleaseScheduled = true;
      // A timer runs after the socket writes of this iteration, which a task does not.
      loop.schedule(
          0,
          () -> {
            isReleaseScheduled = false;
            releasedIndex = commitIndex.getAsLong();
            resumeTask.run();
          });
    }
    return false;
  }

  /** Releases the entries that have waited for a whole tick, because the log was never idle. */
  void tick() {
    releasedIndex = Math.max(releasedIndex, lastTickCommitIndex);
    lastTickCommitIndex = commitIndex.getAsLong();
  }

  void recordAppliedEntry(LogEntry entry) {
    quantumBytes += entry.payload().length;
    if (quantumBytes >= QUANTUM_BYTES) {
      loop.execute(
          () -> {
            quantumBytes = 0;
            resumeTask.run();
          });
    }
  }
}
