package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseOverloadedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits one attempt as a whole, at its first read or else at its commit. Refusing single requests
 * would waste the work of the attempt's other shards. Confined to the session's loop.
 */
final class AttemptAdmission implements AdmissionQueue.Waiter {
  private static final long NO_PERMIT = -1;

  private final Session session;
  private final boolean isRetry;
  private final ConsistentReader reader;
  private boolean isDecided;
  private long permit = NO_PERMIT;
  private @Nullable List<Runnable> waitingTasks;

  /**
   * @param isRetry a retry uses the window but never waits, because its transaction is running
   */
  AttemptAdmission(Session session, boolean isRetry, ConsistentReader reader) {
    this.reader = reader;
    this.session = session;
    this.isRetry = isRetry;
  }

  /**
   * Returns false if the attempt has to wait.
   *
   * @param entries the keys of the access; empty if it may touch any shard
   */
  boolean tryAdmit(Collection<KeyEntry> entries) {
    if (!isDecided && waitingTasks == null) {
      isDecided = tryAcquirePermit(entries);
    }
    return isDecided;
  }

  /** Runs {@code task} once the attempt is admitted, or refused and its reader has failed. */
  void runAfterWait(long deadlineNanos, Runnable task) {
    if (waitingTasks == null) {
      waitingTasks = new ArrayList<>(1);
      session.getAdmissionQueue().addWaiter(this, deadlineNanos);
    }
    waitingTasks.add(task);
  }

  /** Runs the waiting tasks without admission. The attempt must have ended its reads. */
  void cancelWait() {
    runWaitingTasks();
  }

  /** Releases the attempt's share of the window. May be called repeatedly. */
  void releasePermit() {
    if (permit != NO_PERMIT) {
      session.getAdmissionQueue().releasePermit(permit);
      permit = NO_PERMIT;
    }
  }

  @Override
  public boolean isWaiting() {
    return waitingTasks != null;
  }

  @Override
  public void handleAdmission(long newPermit) {
    permit = newPermit;
    isDecided = true;
    runWaitingTasks();
  }

  @Override
  public void handleRefusal(long waitNanos) {
    reader.fail(
        new DatabaseOverloadedException(
            "the cluster is overloaded; the transaction did not start within "
                + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                + " ms"));
    isDecided = true;
    runWaitingTasks();
  }

  private boolean tryAcquirePermit(Collection<KeyEntry> entries) {
    AdmissionQueue queue = session.getAdmissionQueue();
    long nowNanos = session.getLoop().getMonotonicNanos();
    if (queue.isThrottling(nowNanos) && !session.isClosed()) {
      if (!isAnyShardCongested(entries, nowNanos)) {
        return true;
      }
      if (!isRetry && !queue.hasCapacity(nowNanos)) {
        return false;
      }
    }
    // Without congestion, the permits only provide the initial size of the window.
    permit = queue.acquirePermit(nowNanos);
    return true;
  }

  private boolean isAnyShardCongested(Collection<KeyEntry> entries, long nowNanos) {
    for (KeyEntry entry : entries) {
      int shardId = session.findShardId(entry.key.getHashPosition());
      if (session.getRouter().isShardCongested(shardId, nowNanos)) {
        return true;
      }
    }
    return entries.isEmpty();
  }

  private void runWaitingTasks() {
    List<Runnable> tasks = waitingTasks;
    waitingTasks = null;
    if (tasks != null) {
      tasks.forEach(Runnable::run);
    }
  }
}
