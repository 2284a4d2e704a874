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
 * would waste the work of the attempt's other shards. An attempt that starts small is admitted
 * again at its first large access. Confined to the session's loop.
 */
final class AttemptAdmission implements AdmissionQueue.Waiter {
  private final Session session;
  private final boolean isRetry;
  private final ConsistentReader reader;
  private boolean isDecided;
  private boolean isRefused;
  private AdmissionDemand demand = AdmissionDemand.NONE;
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

  /**
   * Returns false if the attempt has to wait before it accesses {@code entries}.
   *
   * @param expectedBytes the size of the values that the access transfers
   */
  boolean tryAdmit(Collection<KeyEntry> entries, long expectedBytes) {
    long largeBytes = expectedBytes < ByteWindow.MIN_ATTEMPT_BYTES ? 0 : expectedBytes;
    if (isDecided && largeBytes > 0 && demand.largeBytes() == 0 && !isRefused) {
      releasePermit();
      isDecided = false;
    }
    if (!isDecided && waitingTasks == null) {
      List<ShardCapacity> shards = new ArrayList<>(entries.size());
      for (KeyEntry entry : entries) {
        shards.add(findShard(entry.key.getHashPosition()));
      }
      demand = new AdmissionDemand(shards, largeBytes);
      isDecided = tryAcquirePermit();
    }
    return isDecided;
  }

  /** Returns false if the attempt has to wait before it scans at {@code hashPosition}. */
  boolean tryAdmitScan(int hashPosition) {
    if (!isDecided && waitingTasks == null) {
      demand = new AdmissionDemand(List.of(findShard(hashPosition)), 0);
      isDecided = tryAcquirePermit();
    }
    return isDecided;
  }

  /** Runs {@code task} once the attempt is admitted, or refused and its reader has failed. */
  void runAfterWait(long deadlineNanos, Runnable task) {
    if (waitingTasks == null) {
      waitingTasks = new ArrayList<>(1);
      session.getAdmissionQueue().addWaiter(this, demand, deadlineNanos);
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
    reader.failReader(
        new DatabaseOverloadedException(
            "the cluster is overloaded; the transaction was not admitted within "
                + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                + " ms"));
    isRefused = true;
    isDecided = true;
    runWaitingTasks();
  }

  private boolean tryAcquirePermit() {
    long nowNanos = session.getLoop().getMonotonicNanos();
    if (!isRetry
        && !session.isClosed()
        && !session.getAdmissionQueue().hasCapacity(demand, false, nowNanos)) {
      return false;
    }
    // Without congestion, the permits only provide the initial sizes of the windows.
    permit = session.getAdmissionQueue().acquirePermit(demand, nowNanos);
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
