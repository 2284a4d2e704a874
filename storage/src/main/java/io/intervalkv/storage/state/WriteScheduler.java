package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each replica of a loop writes its buffered mutations, and runs those writes and all
 * other writer tasks one at a time, in order. Replicas take turns, so that each batch covers a long
 * time, while the writer's work is spread evenly. Confined to the event loop.
 */
final class WriteScheduler {
  private final EventLoop loop;
  private final BlockingExecutor executor;
  private final ReadScheduler readScheduler;
  private final StateStoreSettings settings;

  /** The replicas with unsealed entries, in the order of their first such entry. */
  private final SequencedSet<ReplicaState> dirtyReplicas = new LinkedHashSet<>();

  /** The first element is running. Each one submits a task to the executor. */
  private final ArrayDeque<Runnable> taskQueue = new ArrayDeque<>();

  private boolean isTimerActive;

  /** The replica that the timer writes; null if its buffer was written earlier. */
  private @Nullable ReplicaState timedReplica;

  /** The number of queued tasks up to and including the last batch that the timer sealed. */
  private int awaitedTaskCount;

  /** Whether the timer has expired, and waits for {@link #awaitedTaskCount} to reach 0. */
  private boolean isTimerDeferred;

  /** The highest size of {@link #dirtyReplicas} since it was last empty. */
  private int maxDirtyCount;

  private long bufferedBytes;
  private long queuedBytes;

  WriteScheduler(
      EventLoop loop,
      BlockingExecutor executor,
      ReadScheduler readScheduler,
      StateStoreSettings settings) {
    this.readScheduler = readScheduler;
    this.loop = loop;
    this.executor = executor;
    this.settings = settings;
  }

  long getPendingBytes() {
    return bufferedBytes + queuedBytes;
  }

  /** Registers the first applied entry of the buffer of {@code replica}. */
  void markDirty(ReplicaState replica) {
    dirtyReplicas.add(replica);
    maxDirtyCount = Math.max(maxDirtyCount, dirtyReplicas.size());
    startTimer();
  }

  /** Reports that the buffer of the dirty {@code replica} has grown to {@code bufferBytes}. */
  void addBufferedBytes(ReplicaState replica, long addedBytes, long bufferBytes) {
    bufferedBytes += addedBytes;
    if (bufferBytes >= settings.batchBytes()) {
      replica.writeBuffer();
    }
    while (bufferedBytes > settings.getMaxBufferedBytes()) {
      dirtyReplicas.getFirst().writeBuffer();
    }
  }

  /** Reports that a buffer of {@code bufferBytes} was sealed or discarded. */
  void markClean(ReplicaState replica, long bufferBytes) {
    dirtyReplicas.remove(replica);
    if (replica.equals(timedReplica)) {
      timedReplica = null;
    }
    bufferedBytes -= bufferBytes;
  }

  void writeAllReplicas() {
    while (!dirtyReplicas.isEmpty()) {
      dirtyReplicas.getFirst().writeBuffer();
    }
  }

  private void startTimer() {
    if (!isTimerActive) {
      isTimerActive = true;
      timedReplica = dirtyReplicas.getFirst();
      loop.schedule(settings.writeDelayNanos() / maxDirtyCount, this::writeOldestReplica);
    }
  }

  private void writeOldestReplica() {
    // Backpressure counts only bytes, so it would not bound a queue of small batches.
    isTimerDeferred = awaitedTaskCount > 0;
    if (isTimerDeferred) {
      return;
    }
    isTimerActive = false;
    if (timedReplica != null) {
      timedReplica.writeBuffer();
      awaitedTaskCount = taskQueue.size();
    }
    if (dirtyReplicas.isEmpty()) {
      maxDirtyCount = 0;
    } else {
      startTimer();
    }
  }

  /** Runs {@code task} after all earlier ones. Until then, {@code sizeBytes} count as pending. */
  <T> void submitTask(long sizeBytes, Supplier<T> task, Consumer<T> callback) {
    queuedBytes += sizeBytes;
    Consumer<T> completion =
        result -> {
          queuedBytes -= sizeBytes;
          readScheduler.refreshCachedCursor();
          // The task stays queued during its callback, so that no task overtakes the next one.
          callback.accept(result);
          taskQueue.removeFirst();
          if (!taskQueue.isEmpty()) {
            taskQueue.getFirst().run();
          }
          if (awaitedTaskCount > 0 && --awaitedTaskCount == 0 && isTimerDeferred) {
            writeOldestReplica();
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
