package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.ArrayList;
import java.util.List;

/** Runs the reads that one loop iteration issues in a single executor task, on a shared cursor. */
final class ReadScheduler {
  interface Read<S> {
    /** Runs on a reader thread, and returns the action that completes the read on the loop. */
    Runnable executeRead(S source);
  }

  private static final int MAX_MISS_EXCESS = 32;
  private static final int SAMPLE_PERIOD = 16;

  private final EventLoop loop;
  private final StorageEngine engine;
  private final BlockingExecutor executor;
  private EngineCursor cachedCursor;

  /** The recent failures of {@link #searchCache}, less its successes. */
  private int missExcess;

  private long skippedCount;
  private List<Read<EngineCursor>> queuedReads = new ArrayList<>();

  ReadScheduler(EventLoop loop, StorageEngine engine, BlockingExecutor executor) {
    this.loop = loop;
    this.engine = engine;
    this.executor = executor;
    this.cachedCursor = engine.refreshCachedCursor();
  }

  /** Must precede, on the loop, every read that relies on a completed write. */
  void refreshCachedCursor() {
    cachedCursor = engine.refreshCachedCursor();
  }

  /**
   * Tries to complete {@code lookup} on the loop. A failed attempt costs as much as a lookup, so
   * while most of them fail, only a sample is made.
   */
  void searchCache(RowLookup lookup) {
    if (missExcess < MAX_MISS_EXCESS / 2 || ++skippedCount % SAMPLE_PERIOD == 0) {
      lookup.searchCache(cachedCursor);
      missExcess = Math.clamp(missExcess + (lookup.isComplete() ? -1L : 1L), 0, MAX_MISS_EXCESS);
    }
  }

  void scheduleRead(Read<EngineCursor> read) {
    if (queuedReads.isEmpty()) {
      loop.execute(this::submitReads);
    }
    queuedReads.add(read);
  }

  /** Runs a read of many rows in a task of its own, so that it does not delay point lookups. */
  void scheduleRangeRead(Read<EngineReader> read) {
    executor.submit(() -> read.executeRead(engine), Runnable::run);
  }

  /** Runs a lookup of large values on {@code otherExecutor}, so that it delays no other read. */
  void scheduleLargeRead(Read<EngineCursor> read, BlockingExecutor otherExecutor) {
    submitReads(List.of(read), otherExecutor);
  }

  private void submitReads() {
    List<Read<EngineCursor>> reads = queuedReads;
    queuedReads = new ArrayList<>();
    submitReads(reads, executor);
  }

  private void submitReads(List<Read<EngineCursor>> reads, BlockingExecutor target) {
    target.submit(() -> executeReads(reads), completions -> completions.forEach(Runnable::run));
  }

  private List<Runnable> executeReads(List<Read<EngineCursor>> reads) {
    List<Runnable> completions = new ArrayList<>(reads.size());
    // A cursor that is reused from an earlier task would miss the batches written since then.
    try (EngineCursor rowCursor = engine.openRowLookupCursor()) {
      for (Read<EngineCursor> read : reads) {
        completions.add(read.executeRead(rowCursor));
      }
    }
    return completions;
  }
}
