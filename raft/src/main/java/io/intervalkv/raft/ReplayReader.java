package io.intervalkv.raft;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Supplies the entries to apply, and reads those whose payloads were left in the store. */
final class ReplayReader {
  private final ReplicaContext context;
  private final RaftLog log;

  /** Consecutive committed entries, of at most one read. */
  private final ArrayDeque<LogEntry> loadedEntries = new ArrayDeque<>();

  private boolean isReading;

  ReplayReader(ReplicaContext context) {
    this.context = context;
    this.log = context.log;
  }

  /** Returns the committed entry after the applied index, or null until its read has finished. */
  @Nullable LogEntry findNextEntry() {
    long index = log.getAppliedIndex() + 1;
    while (!loadedEntries.isEmpty() && loadedEntries.getFirst().index() < index) {
      loadedEntries.removeFirst();
    }
    if (index > log.getLastUnloadedIndex()) {
      return log.getEntries().getEntry(index);
    }
    if (loadedEntries.isEmpty() && !isReading) {
      isReading = true;
      context.store.readEntries(
          index,
          Math.min(log.getCommitIndex(), log.getLastUnloadedIndex()),
          context.settings.maxAppendBytes(),
          entries -> {
            isReading = false;
            loadedEntries.addAll(entries);
            context.flushScheduler.run();
          });
    }
    return loadedEntries.peekFirst();
  }
}
