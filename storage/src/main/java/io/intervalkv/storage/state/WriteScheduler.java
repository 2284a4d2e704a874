package io.intervalkv.storage.state;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.file.CorruptStorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each replica of a loop writes its buffered mutations, and runs those writes and all
 * other writer tasks one at a time, in order, apart from {@link #submitPriorityTask}. Replicas take
 * turns, so that each batch covers a long time, while the writer's work is spread evenly. Turns
 * have random lengths, because loops with equal loads would otherwise all write at the same time.
 * Confined to the event loop.
 */
final class WriteScheduler {
  /**
   * @param starter submits the task to the executor
   * @param mayOvertake null for an ordinary task
   */
  private record QueuedTask(Runnable starter, @Nullable BooleanSupplier mayOvertake) {}

  private final EventLoop loop;
  private final BlockingExecutor executor;
  private final ReadScheduler readScheduler;
  private final StateStoreSettings settings;

  /** The replicas with unsealed entries, in the order of their first such entry. */
  private final SequencedSet<ReplicaState> dirtyReplicas = new LinkedHashSet<>();

  /** The first element is running. */
  private final ArrayDeque<QueuedTask> taskQueue = new ArrayDeque<>();

  private boolean isTimerActive;

  /** The replica that the timer writes; null if its buffer was written earlier. */
  private @Nullable ReplicaState timedReplica;

  /** The number of queued tasks up to and including the last batch that the timer sealed. */
  private int awaitedTaskCount;

  /** Whether the timer has expired, and waits for {@link #awaitedTaskCount} to reach 0. */
  private boolean isTimerDeferred;

  /** The highest size of {@link #dirtyReplicas} since it was last empty. */
  private int maxDirtyCount;

  /** The size of all unsealed buffers at which the current turn ends early. */
  private long maxBufferedBytes;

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
    this.maxBufferedBytes = settings.getMaxBufferedBytes();
  }

  long getPendingBytes() {
    return bufferedBytes + queuedBytes;
  }

  boolean hasTasks() {
    return !taskQueue.isEmpty();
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
    while (bufferedBytes > maxBufferedBytes) {
      dirtyReplicas.getFirst().writeBuffer();
      maxBufferedBytes = scaleRandomly(settings.getMaxBufferedBytes(), 0.75, 1);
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
      long delayNanos = scaleRandomly(settings.writeDelayNanos() / maxDirtyCount, 0.5, 1.5);
      loop.schedule(delayNanos, this::writeOldestReplica);
    }
  }

  private long scaleRandomly(long value, double minFactor, double maxFactor) {
    return (long) (value * loop.getRandom().nextDouble(minFactor, maxFactor));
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
    enqueueTask(sizeBytes, task, callback, null);
  }

  void submitTask(long sizeBytes, Runnable task, Runnable callback) {
    enqueueTask(sizeBytes, createSupplier(task), _ -> callback.run(), null);
  }

  /** Is like {@link #submitTask}, for a task that reads the engine and so can meet damage. */
  <T> void submitReadingTask(
      Supplier<T> task, Consumer<T> callback, Consumer<CorruptStorageException> onDamage) {
    enqueueTask(0, () -> CheckedReads.runRead(task, callback, onDamage), Runnable::run, null);
  }

  /**
   * Is like {@link #submitReadingTask}, but once {@code mayOvertake} holds, {@code task} waits for
   * at most one ordinary task. Ordinary tasks still run between the groups of priority tasks.
   */
  <T> void submitPriorityTask(
      long sizeBytes,
      Supplier<T> task,
      Consumer<T> callback,
      Consumer<CorruptStorageException> onDamage,
      BooleanSupplier mayOvertake) {
    enqueueTask(
        sizeBytes,
        () -> CheckedReads.runRead(task, callback, onDamage),
        Runnable::run,
        mayOvertake);
  }

  private static Supplier<Boolean> createSupplier(Runnable task) {
    return () -> {
      task.run();
      return true;
    };
  }

  private <T> void enqueueTask(
      long sizeBytes,
      Supplier<T> task,
      Consumer<T> callback,
      @Nullable BooleanSupplier mayOvertake) {
    queuedBytes += sizeBytes;
    Consumer<T> completion =
        result -> {
          queuedBytes -= sizeBytes;
          readScheduler.refreshCachedCursor();
          // The task stays queued during its callback, so that no task overtakes the next one.
          callback.accept(result);
          startNextTask();
        };
    taskQueue.addLast(new QueuedTask(() -> executor.submit(task, completion), mayOvertake));
    if (taskQueue.size() == 1) {
      taskQueue.getFirst().starter.run();
    }
  }

  private void startNextTask() {
    QueuedTask finishedTask = taskQueue.removeFirst();
    boolean isTimerDue = awaitedTaskCount > 0 && --awaitedTaskCount == 0 && isTimerDeferred;
    if (!taskQueue.isEmpty()) {
      if (finishedTask.mayOvertake == null) {
        movePriorityTasksToFront();
      }
      taskQueue.getFirst().starter.run();
    }
    if (isTimerDue) {
      writeOldestReplica();
    }
  }

  /** Keeps the order among the moved tasks, and among the others. */
  private void movePriorityTasksToFront() {
    List<QueuedTask> movedTasks = new ArrayList<>();
    int awaitedEndIndex = awaitedTaskCount;
    for (int index = 0, taskCount = taskQueue.size(); index < taskCount; index++) {
      QueuedTask task = taskQueue.removeFirst();
      if (task.mayOvertake == null || !task.mayOvertake.getAsBoolean()) {
        taskQueue.addLast(task);
      } else {
        movedTasks.add(task);
        if (awaitedEndIndex > 0 && index >= awaitedEndIndex) {
          awaitedTaskCount++;
        }
      }
    }
    movedTasks.reversed().forEach(taskQueue::addFirst);
  }
}
