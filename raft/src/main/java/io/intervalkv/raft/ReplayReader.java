package io.intervalkv.raft;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Supplies the entries to apply, and reads those whose payloads were left in the store. */
final class ReplayReader {
  /** READING and LOADED hold a permit of the {@link ReplayLimiter}. */
  private enum Phase {
    IDLE,
    WAITING,
    READING,
    LOADED
  }

  private final ReplicaContext context;
  private final RaftLog log;
  private final ReplayLimiter limiter;
  private final Runnable readTask = this::readEntries;

  /** Consecutive committed entries, of at most one read. */
  private final ArrayDeque<LogEntry> loadedEntries = new ArrayDeque<>();

  private Phase phase = Phase.IDLE;

  ReplayReader(ReplicaContext context) {
    this.context = context;
    this.log = context.log;
    this.limiter = context.store.getReplayLimiter();
  }

  /** Returns the committed entry after the applied index, or null until its read has finished. */
  @Nullable LogEntry findNextEntry() {
    releaseUnusedEntries();
    long index = log.getAppliedIndex() + 1;
    if (index > log.getLastUnloadedIndex()) {
      return log.getEntries().getEntry(index);
    }
    if (phase == Phase.IDLE) {
      phase = Phase.WAITING;
      limiter.acquirePermit(readTask);
    }
    return loadedEntries.peekFirst();
  }

  /**
   * Drops the entries that are applied or cannot be applied, and returns the permit with the last
   * one. The replays of other replicas wait for that.
   */
  void releaseUnusedEntries() {
    boolean isStopped = context.isClosed || !context.canApplyEntries();
    if (phase == Phase.WAITING && isStopped) {
      phase = Phase.IDLE;
      limiter.cancelRequest(readTask);
    } else if (phase == Phase.LOADED) {
      while (!loadedEntries.isEmpty()
          && (isStopped || loadedEntries.getFirst().index() <= log.getAppliedIndex())) {
        loadedEntries.removeFirst();
      }
      if (loadedEntries.isEmpty()) {
        phase = Phase.IDLE;
        limiter.releasePermit();
      }
    }
  }

  private void readEntries() {
    phase = Phase.READING;
    long firstIndex = log.getAppliedIndex() + 1;
    context.store.readEntries(
        firstIndex,
        Math.min(log.getCommitIndex(), log.getLastUnloadedIndex()),
        context.settings.maxAppendBytes(),
        entries -> {
          phase = Phase.LOADED;
          loadedEntries.addAll(entries);
          releaseUnusedEntries();
          context.flushScheduler.run();
        });
  }
}
