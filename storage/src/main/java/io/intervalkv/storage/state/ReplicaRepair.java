package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import java.util.function.Consumer;

/**
 * The steps that complete a replica after a snapshot, while it applies entries. Confined to the
 * loop. A step has a query, which lists a range of the replica's data, and the chunks of its
 * answer. Garbage collection pauses during a step, because a chunk could otherwise restore a row
 * whose tombstone was deleted meanwhile. After the data was discarded, no callback runs.
 */
public final class ReplicaRepair {
  /** Bounds the chunks that a crash loses. */
  private static final int FLUSH_INTERVAL_CHUNK_COUNT = 128;

  private final StateStore store;
  private final ReplicaState replica;
  private final CollectionScheduler collectionScheduler;
  private boolean isComplete;
  private boolean isFinishing;
  private boolean isFlushing;
  private int unflushedCount;

  ReplicaRepair(
      StateStore store,
      ReplicaState replica,
      CollectionScheduler collectionScheduler,
      boolean isComplete) {
    this.store = store;
    this.replica = replica;
    this.collectionScheduler = collectionScheduler;
    this.isComplete = isComplete;
  }

  /** Returns whether the replica durably holds all data from before its snapshot. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns whether a further step is needed. Otherwise the replica is complete after a flush. */
  public boolean needsStep() {
    return !isComplete && !isFinishing;
  }

  /**
   * Starts a step, which lasts until {@link #finishStep}. {@code callback} gets a query of about
   * {@code targetBytes}, unless the replica is damaged.
   */
  public void startStep(int targetBytes, Consumer<RepairQuery> callback) {
    collectionScheduler.pauseSteps();
    replica.openReader(
        reader -> reader.createQuery(targetBytes, replica.bindToGeneration(callback)), () -> {});
  }

  /**
   * Writes the next chunk of the step, then runs {@code callback}. The chunk overtakes the batches
   * of other replicas, or a busy writer would limit the repair to one window of chunks per pass
   * through its queue.
   *
   * @param sourceIndex the position of the source, which this replica must have applied
   * @throws MalformedDataException if {@code data} is invalid or belongs to another shard; nothing
   *     is written then
   */
  public void writeChunk(byte[] data, long sourceIndex, Runnable callback) {
    if (replica.getAppliedIndex() < sourceIndex) {
      throw new InvariantViolationError(
          "appliedIndex=%d is below sourceIndex=%d"
              .formatted(replica.getAppliedIndex(), sourceIndex));
    }
    RepairChunk chunk = RepairChunk.decode(data, replica.getKeys());
    replica.writeBufferThrough(sourceIndex);
    int rewriteCount = store.getDamage().getRewriteCount();
    store
        .getWriteScheduler()
        .submitPriorityTask(
            data.length,
            () -> replica.getStorage().writeRepairChunk(chunk),
            replica.<Boolean>bindToGeneration(
                isLast -> {
                  recordWrite(isLast);
                  callback.run();
                }),
            cause -> store.getDamage().reportFailedRead(replica, rewriteCount, cause),
            () -> replica.getStoredIndex() >= sourceIndex);
  }

  /** Ends the step. Its remaining chunks must not be written any more. */
  public void finishStep() {
    collectionScheduler.resumeSteps();
  }

  /**
   * Deletes the rows that no step has reached, which the later steps then receive like missing
   * ones. No step may be running.
   */
  public void discardUnrepairedRows() {
    store.submitDeletion(replica, replica.getStorage()::deleteUnrepairedRows, () -> {});
  }

  private void recordWrite(boolean isLast) {
    unflushedCount++;
    if (isLast) {
      isFinishing = true;
      store.flushUrgently(() -> isComplete = true);
    } else if (unflushedCount >= FLUSH_INTERVAL_CHUNK_COUNT && !isFlushing) {
      unflushedCount = 0;
      isFlushing = true;
      store.flushSealedBatches(() -> isFlushing = false);
    }
  }
}
