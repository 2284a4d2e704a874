package io.intervalkv.server.request;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Serves the requests of a loop in slices, between which it runs its timers and its replication. A
 * loop that served a whole burst at once would send no heartbeats, and lose its leaderships.
 *
 * <p>Of the queued requests, those that finish transactions go first, because they release keys.
 */
final class RequestScheduler {
  /** A few milliseconds of work. */
  static final int SLICE_COUNT = 512;

  /** Enough requests to overlap their cache misses, and few enough to stay in the L1 cache. */
  static final int BATCH_COUNT = 32;

  /**
   * The share of each slice that is reserved for reads, so that blind writes cannot starve them.
   */
  private static final int MIN_READ_COUNT = SLICE_COUNT / 8;

  /** Bounds the requests that are never refused, such as decisions. */
  private static final int MAX_QUEUED_COUNT = 1 << 16;

  private static final Reply EXPIRED =
      new Reply.Failure(ErrorCode.QUEUE_FULL, "the timeout expired in the queue of the node");

  private final EventLoop loop;
  private final Consumer<InboundRequest> announcer;
  private final Consumer<InboundRequest> server;
  private final List<InboundRequest> batch = new ArrayList<>(BATCH_COUNT);
  private final Runnable batchTask = this::serveIncompleteBatch;
  private final ArrayDeque<InboundRequest> reads = new ArrayDeque<>();
  private final ArrayDeque<InboundRequest> commits = new ArrayDeque<>();

  /** At 0 or below, the next slice is scheduled. */
  private int remainingCount = SLICE_COUNT;

  private boolean isBatchScheduled;

  /**
   * @param announcer receives all requests of a batch before {@code server} receives the first
   */
  RequestScheduler(
      EventLoop loop, Consumer<InboundRequest> announcer, Consumer<InboundRequest> server) {
    this.announcer = announcer;
    this.loop = loop;
    this.server = server;
  }

  /** Serves {@code request} in this loop iteration, unless the present slice is used up. */
  void addRequest(InboundRequest request) {
    if (remainingCount > 0 || getQueuedCount() >= MAX_QUEUED_COUNT) {
      addToBatch(request);
      if (!isBatchScheduled) {
        isBatchScheduled = true;
        loop.execute(batchTask);
      }
      return;
    }
    // A release of intents must not overtake the read that claims them.
    switch (request.getFrame().request()) {
      case Request.Read _,
          Request.Scan _,
          Request.Enumerate _,
          Request.ReadFeed _,
          Request.UpdateIntents _ ->
          reads.add(request);
      default -> commits.add(request);
    }
  }

  /** Returns for how long the oldest queued read or prepare has waited. */
  long getQueueDelayNanos() {
    return Math.max(findDelayNanos(reads), findDelayNanos(commits));
  }

  private long findDelayNanos(ArrayDeque<InboundRequest> queue) {
    for (InboundRequest request : queue) {
      if (request instanceof TimedRequest timed) {
        return loop.getMonotonicNanos() - timed.arrivalNanos;
      }
    }
    return 0;
  }

  private int getQueuedCount() {
    return reads.size() + commits.size();
  }

  private void addToBatch(InboundRequest request) {
    if (--remainingCount == 0) {
      loop.execute(this::startSlice);
    }
    batch.add(request);
    if (batch.size() == BATCH_COUNT) {
      serveBatch();
    }
  }

  private void serveIncompleteBatch() {
    isBatchScheduled = false;
    serveBatch();
  }

  private void serveBatch() {
    for (int index = 0; index < batch.size(); index++) {
      announcer.accept(batch.get(index));
    }
    for (int index = 0; index < batch.size(); index++) {
      InboundRequest request = batch.get(index);
      if (request instanceof TimedRequest timed && timed.traced != null) {
        timed.traced.endPhase(Phase.QUEUE);
      }
      server.accept(request);
    }
    batch.clear();
  }

  private void startSlice() {
    remainingCount = SLICE_COUNT;
    while (remainingCount > 0 && getQueuedCount() > 0) {
      boolean isReadDue =
          commits.isEmpty() || (remainingCount <= MIN_READ_COUNT && !reads.isEmpty());
      InboundRequest request = isReadDue ? reads.remove() : commits.remove();
      request.endPhase(Phase.QUEUE, null);
      if (isReadDue && isExpired(request)) {
        request.sendReply(EXPIRED);
      } else {
        addToBatch(request);
      }
    }
    serveBatch();
  }

  /** Returns whether the sender has stopped waiting for the reply. */
  private boolean isExpired(InboundRequest request) {
    long timeoutMicros = request.getFrame().timeoutMicros();
    return timeoutMicros > 0
        && request instanceof TimedRequest timed
        && loop.getMonotonicNanos() - timed.arrivalNanos > 1000 * timeoutMicros;
  }
}
