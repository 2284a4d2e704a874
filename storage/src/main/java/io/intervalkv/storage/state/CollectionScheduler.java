package io.intervalkv.storage.state;

import java.util.concurrent.TimeUnit;

/**
 * Submits the garbage collection steps of one replica, until its data is discarded. Confined to the
 * loop.
 */
final class CollectionScheduler {
  /** Paces the steps that do not accompany a batch. */
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final StateStore store;
  private final ReplicaStorage storage;
  private final ReplicaReader reader;
  private boolean isScheduled;
  private boolean isCancelled;
  private boolean isPaused;

  CollectionScheduler(StateStore store, ReplicaStorage storage, ReplicaReader reader) {
    this.store = store;
    this.storage = storage;
    this.reader = reader;
  }

  void cancelSteps() {
    isCancelled = true;
  }

  /** Submits no further step until {@link #resumeSteps}. */
  void pauseSteps() {
    isPaused = true;
  }

  void resumeSteps() {
    isPaused = false;
    collectGarbage();
  }

  void collectGarbage() {
    if (isCancelled || isPaused) {
      return;
    }
    RetentionBounds readBounds = reader.getOldestBounds();
    store
        .getWriteScheduler()
        .submitReadingTask(
            () -> storage.collectGarbage(readBounds),
            hasGarbage -> {
              if (hasGarbage && !isScheduled) {
                isScheduled = true;
                store.getLoop().schedule(STEP_DELAY_NANOS, this::runScheduledStep);
              }
            },
            store.getDamage()::reportDamage);
  }

  private void runScheduledStep() {
    isScheduled = false;
    collectGarbage();
  }
}
