package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the buffered mutations of a loop's replicas into batches, and runs those and all other
 * writer tasks one at a time, in order. Confined to the event loop.
 */
final class WriteScheduler {
  private record SealedReplica(ReplicaState replica, int generation, ReplicaBatch batch) {}

  private final EventLoop loop;
  private final StorageEngine engine;
  private final BlockingExecutor executor;
  private final StateStoreSettings settings;
  private final Set<ReplicaState> dirtyReplicas = new LinkedHashSet<>();

  /** The first element is running. Each one submits a task to the executor. */
  private final ArrayDeque<Runnable> taskQueue = new ArrayDeque<>();

  private List<Runnable> writeCallbacks = new ArrayList<>();
  private EventLoop.@Nullable Timer writeTimer;
  private boolean isWriteRequested;
  private long bufferedBytes;
  private long queuedBytes;

  WriteScheduler(
      EventLoop loop,
      StorageEngine engine,
      BlockingExecutor executor,
      StateStoreSettings settings) {
    this.loop = loop;
    this.engine = engine;
    this.executor = executor;
    this.settings = settings;
  }

  long getPendingBytes() {
    return bufferedBytes + queuedBytes;
  }

  /** Includes {@code replica}, which has buffered {@code addedBytes} more, in the next batch. */
  void markDirty(ReplicaState replica, long addedBytes) {
    dirtyReplicas.add(replica);
    bufferedBytes += addedBytes;
    if (bufferedBytes >= settings.batchBytes()) {
      requestWrite();
    } else if (writeTimer == null) {
      writeTimer = loop.schedule(settings.writeDelayNanos(), this::requestWrite);
    }
  }

  void excludeReplica(ReplicaState replica) {
    dirtyReplicas.remove(replica);
  }

  void runAfterWritten(Runnable callback) {
    writeCallbacks.add(callback);
    requestWrite();
  }

  private void requestWrite() {
    if (!isWriteRequested) {
      isWriteRequested = true;
      loop.execute(this::sealBatchIfIdle);
    }
  }

  /** While the writer is busy, mutations accumulate into a larger batch. */
  private void sealBatchIfIdle() {
    if (isWriteRequested && taskQueue.isEmpty()) {
      sealBatch();
    }
  }

  /** Queues the write of all applied entries. */
  void sealBatch() {
    if (writeTimer != null) {
      writeTimer.cancel();
      writeTimer = null;
    }
    List<SealedReplica> sealedReplicas = new ArrayList<>(dirtyReplicas.size());
    for (ReplicaState replica : dirtyReplicas) {
      sealedReplicas.add(new SealedReplica(replica, replica.getGeneration(), replica.sealBatch()));
    }
    List<Runnable> callbacks = writeCallbacks;
    long batchBytes = bufferedBytes;
    dirtyReplicas.clear();
    writeCallbacks = new ArrayList<>();
    bufferedBytes = 0;
    isWriteRequested = false;
    submitTask(
        batchBytes,
        () -> writeBatch(sealedReplicas),
        completions -> {
          completions.forEach(Runnable::run);
          callbacks.forEach(Runnable::run);
        });
  }

  /** Runs on the writer thread, and returns the actions that report the result on the loop. */
  private List<Runnable> writeBatch(List<SealedReplica> sealedReplicas) {
    EngineBatch mutations = new EngineBatch();
    for (SealedReplica sealed : sealedReplicas) {
      sealed.replica().getStorage().encodeBatch(sealed.batch(), mutations);
    }
    writeUnlessEmpty(mutations);
    EngineBatch deletions = new EngineBatch();
    List<Runnable> completions = new ArrayList<>(sealedReplicas.size());
    for (SealedReplica sealed : sealedReplicas) {
      ReplicaBatch batch = sealed.batch();
      GarbageCollector collector = sealed.replica().getStorage().getGarbageCollector();
      collector.collectGarbage(engine, batch.deletionBounds(), deletions);
      boolean hasGarbage =
          collector.hasDeletableRows(batch.bounds())
              || !batch.deletionBounds().equals(batch.bounds());
      long index = batch.position().position().index();
      completions.add(() -> sealed.replica().completeBatch(sealed.generation(), index, hasGarbage));
    }
    writeUnlessEmpty(deletions);
    return completions;
  }

  private void writeUnlessEmpty(EngineBatch batch) {
    if (!batch.getOperations().isEmpty()) {
      engine.write(batch);
    }
  }

  /** Runs {@code task} after all earlier ones. Until then, {@code sizeBytes} count as pending. */
  <T> void submitTask(long sizeBytes, Supplier<T> task, Consumer<T> callback) {
    queuedBytes += sizeBytes;
    Consumer<T> completion =
        result -> {
          queuedBytes -= sizeBytes;
          // The task stays queued during its callback, so that no task overtakes the next one.
          callback.accept(result);
          taskQueue.removeFirst();
          if (taskQueue.isEmpty()) {
            sealBatchIfIdle();
          } else {
            taskQueue.getFirst().run();
          }
        };
    taskQueue.addLast(() -> executor.submit(task, completion));
    if (taskQueue.size() == 1) {
      taskQueue.getFirst().run();
    }
  }

  void submitTask(long sizeBytes, Runnable task, Runnable callback) {
    submitTask(
        sizeBytes,
        () -> {
          task.run();
          return true;
        },
        _ -> callback.run());
  }
}
