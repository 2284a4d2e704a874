package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.transport.routing.ShardCapacity;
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
  private final Session session;
  private final boolean isRetry;
  private final ConsistentReader reader;
  private boolean isDecided;
  private List<ShardCapacity> shards = List.of();
  private @Nullable AdmissionPermit permit;
  private @Nullable List<Runnable> waitingTasks;

  /**
   * @param isRetry a retry uses the window but never waits, because its transaction is running
   */
  AttemptAdmission(Session session, boolean isRetry, ConsistentReader reader) {
    this.reader = reader;
    this.session = session;
    this.isRetry = isRetry;
  }

  /** Returns false if the attempt has to wait before it accesses {@code entries}. */
  boolean tryAdmit(Collection<KeyEntry> entries) {
    if (!isDecided && waitingTasks == null) {
      shards = new ArrayList<>(entries.size());
      for (KeyEntry entry : entries) {
        shards.add(findShard(entry.key.getHashPosition()));
      }
      isDecided = tryAcquirePermit();
    }
    return isDecided;
  }

  /** Returns false if the attempt has to wait before it scans at {@code hashPosition}. */
  boolean tryAdmitScan(int hashPosition) {
    if (!isDecided && waitingTasks == null) {
      shards = List.of(findShard(hashPosition));
      isDecided = tryAcquirePermit();
    }
    return isDecided;
  }

  /** Runs {@code task} once the attempt is admitted, or refused and its reader has failed. */
  void runAfterWait(long deadlineNanos, Runnable task) {
    if (waitingTasks == null) {
      waitingTasks = new ArrayList<>(1);
      session.getAdmissionQueue().addWaiter(this, shards, deadlineNanos);
    }
    waitingTasks.add(task);
  }

  /** Runs the waiting tasks without admission. The attempt must have ended its reads. */
  void cancelWait() {
    runWaitingTasks();
  }

  /** Releases the attempt's share of the window. May be called repeatedly. */
  void releasePermit() {
    if (permit != null) {
      session.getAdmissionQueue().releasePermit(permit);
      permit = null;
    }
  }

  @Override
  public boolean isWaiting() {
    return waitingTasks != null;
  }

  @Override
  public void handleAdmission(AdmissionPermit newPermit) {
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

  private boolean tryAcquirePermit() {
    long nowNanos = session.getLoop().getMonotonicNanos();
    if (!isRetry && !session.isClosed() && !AdmissionQueue.hasCapacity(shards, false, nowNanos)) {
      return false;
    }
    // Without congestion, the permits only provide the initial sizes of the windows.
    permit = session.getAdmissionQueue().acquirePermit(shards, nowNanos);
    return true;
  }

  private ShardCapacity findShard(int hashPosition) {
    return session.getRouter().getShardCapacity(session.findShardId(hashPosition));
  }

  private void runWaitingTasks() {
    List<Runnable> tasks = waitingTasks;
    waitingTasks = null;
    if (tasks != null) {
      tasks.forEach(Runnable::run);
    }
  }
}
