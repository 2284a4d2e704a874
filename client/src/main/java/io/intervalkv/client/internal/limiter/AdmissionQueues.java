package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of a session that wait for their admission. Each resource has its own queue, so that
 * it delays no attempt that does not need it. Only the oldest attempts of a queue try again, so
 * none starves, and a long queue costs no more CPU than a short one. The queues of all shards take
 * turns on one timer, so many of them cost no more than a few. Confined to the loop.
 */
public final class AdmissionQueues {
  private static final long MIN_BACKOFF_NANOS = FlowControlSettings.DEFAULT.minBackoffNanos();
  private static final long MAX_BACKOFF_NANOS = 4 * MIN_BACKOFF_NANOS;
  private static final int MIN_BATCH_COUNT = 8;
  private static final int INITIAL_BATCH_COUNT = 32;

  /** A batch ends after this many queues that it could not empty. */
  private static final int MAX_BLOCKED_QUEUE_COUNT = 8;

  private static final int ALL_SHARDS = -1;

  /** Why an attempt waits. */
  public enum Cause {
    /** A threshold of a shard's leader, or of the proxy. */
    THRESHOLD,
    /** A shard that does not answer. */
    OUTAGE,
    /** The slow start of commits without reads. */
    BURST,
    /** The bound on the bytes of running large commits. */
    LARGE_COMMITS
  }

  /**
   * What an attempt waits for.
   *
   * @param isSheddable whether the {@link SheddingRule} applies to the attempt
   */
  public record Resource(Cause cause, int shardId, boolean isSheddable) {}

  /** An attempt, which is in at most one queue. */
  public abstract static class Waiter {
    private long sequenceNumber;
    private @Nullable Queue queue;

    /** Repeats the admission. If that fails, it adds the attempt to a queue again. */
    protected abstract void resumeAttempt();

    /** Refuses the attempt if the {@link SheddingRule} says so, and returns whether it did. */
    protected abstract boolean tryShedAttempt();

    /** Removes the attempt from its queue, if it has one. */
    protected final void leaveQueue() {
      if (queue != null) {
        queue.waiters.remove(this);
        queue.countWaiters(-1);
        queue = null;
      }
    }
  }

  private final EventLoop loop;
  private final SheddingRule shedding;
  private final CallWindow window;
  private final StartQueue startQueue;
  private final Map<Resource, Queue> queues = new HashMap<>();
  private final Map<Resource, Poller> pollers = new HashMap<>();
  private long lastSequenceNumber;

  // Any thread may read these.
  private final AtomicInteger waiterCount = new AtomicInteger();
  private final AtomicInteger sheddableCount = new AtomicInteger();

  AdmissionQueues(EventLoop loop, SheddingRule shedding, CallWindow window, StartQueue startQueue) {
    this.loop = loop;
    this.shedding = shedding;
    this.window = window;
    this.startQueue = startQueue;
  }

  int getWaiterCount() {
    return waiterCount.get();
  }

  int getSheddableCount() {
    return sheddableCount.get();
  }

  public boolean isEmpty() {
    return queues.isEmpty();
  }

  public boolean hasWaiters(Resource resource) {
    Queue queue = queues.get(resource);
    return queue != null && !queue.waiters.isEmpty();
  }

  /**
   * An attempt that has waited before keeps its position relative to the others.
   *
   * @param isRefusedByNode whether the attempt was admitted by the session, but not by a node
   */
  public void addWaiter(Waiter waiter, Resource resource, boolean isRefusedByNode) {
    Queue queue = queues.computeIfAbsent(resource, Queue::new);
    if (waiter.sequenceNumber == 0) {
      waiter.sequenceNumber = ++lastSequenceNumber;
    }
    waiter.queue = queue;
    queue.waiters.add(waiter);
    queue.countWaiters(1);
    if (isRefusedByNode) {
      queue.poller.reduceBatch();
    }
  }

  /** Ends the backoff of a queue whose resource has become free. */
  public void wakeQueue(Resource resource) {
    Queue queue = queues.get(resource);
    if (queue != null) {
      Poller poller = queue.poller;
      poller.timer.cancel();
      poller.batchCount = Math.max(poller.batchCount, queue.waiters.size());
      poller.timer = loop.schedule(0, poller::resumeWaiters);
    }
  }

  private static Resource findPollerKey(Resource resource) {
    return switch (resource.cause) {
      case THRESHOLD, OUTAGE -> new Resource(resource.cause, ALL_SHARDS, resource.isSheddable);
      case BURST, LARGE_COMMITS -> resource;
    };
  }

  private final class Queue {
    final TreeSet<Waiter> waiters =
        new TreeSet<>(Comparator.comparingLong(waiter -> waiter.sequenceNumber));
    final Resource resource;
    final Poller poller;

    Queue(Resource resource) {
      this.resource = resource;
      this.poller = pollers.computeIfAbsent(findPollerKey(resource), Poller::new);
      poller.polledQueues.addLast(this);
    }

    void countWaiters(int count) {
      waiterCount.addAndGet(count);
      sheddableCount.addAndGet(resource.isSheddable ? count : 0);
      startQueue.wakeQueue();
    }

    /** While the excess is refused anyway, the newest attempt has the most time left. */
    boolean tryResumeNext() {
      if (waiters.isEmpty()
          || !(resource.isSheddable
              || window.checkOpen(Long.MAX_VALUE, loop.getMonotonicNanos()))) {
        return false;
      }
      Waiter waiter =
          resource.isSheddable && shedding.isShedding() ? waiters.last() : waiters.first();
      waiter.leaveQueue();
      waiter.resumeAttempt();
      return !equals(waiter.queue);
    }
  }

  /** Resumes the attempts of its queues in batches. */
  private final class Poller {
    final ArrayDeque<Queue> polledQueues = new ArrayDeque<>(1);
    private final Resource resource;
    EventLoop.Timer timer;

    /** Twice the previous batch, so that a backlog does not start all at once. */
    int batchCount = INITIAL_BATCH_COUNT;

    private long progressNanos = loop.getMonotonicNanos();

    Poller(Resource resource) {
      this.resource = resource;
      this.timer = scheduleBatch();
    }

    private EventLoop.Timer scheduleBatch() {
      long idleNanos = loop.getMonotonicNanos() - progressNanos;
      long meanNanos = Math.max(MIN_BACKOFF_NANOS, Math.min(idleNanos / 2, MAX_BACKOFF_NANOS));
      long delayNanos = meanNanos / 2 + loop.getRandom().nextLong(meanNanos);
      long dueNanos = loop.getMonotonicNanos() + delayNanos;
      return loop.schedule(
          delayNanos,
          () -> {
            if (loop.getMonotonicNanos() - dueNanos > MIN_BACKOFF_NANOS) {
              reduceBatch(); // The loop is still busy with the previous batch.
            }
            resumeWaiters();
          });
    }

    void reduceBatch() {
      batchCount = Math.max(MIN_BATCH_COUNT, batchCount / 4);
    }

    void resumeWaiters() {
      int resumedCount = 0;
      int blockedCount = 0;
      for (int queueCount = polledQueues.size();
          queueCount > 0 && resumedCount < batchCount && blockedCount < MAX_BLOCKED_QUEUE_COUNT;
          queueCount--) {
        Queue queue = polledQueues.removeFirst();
        while (resumedCount < batchCount && queue.tryResumeNext()) {
          resumedCount++;
          progressNanos = loop.getMonotonicNanos();
        }
        while (!queue.waiters.isEmpty() && queue.waiters.first().tryShedAttempt()) {}
        if (queue.waiters.isEmpty()) {
          queues.remove(queue.resource);
        } else {
          polledQueues.addLast(queue);
          blockedCount++;
        }
      }
      batchCount = Math.max(MIN_BATCH_COUNT, 2 * resumedCount);
      timer.cancel(); // A resumed attempt may have woken this poller.
      if (polledQueues.isEmpty()) {
        pollers.remove(resource);
      } else {
        timer = scheduleBatch();
      }
    }
  }
}
