package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The queues in which the requests of one loop wait before they move large values. */
final class LargeTransfers {
  /** The size of a page is not known before it is read, so pages are counted. */
  private static final int MAX_PAGE_COUNT = 16;

  // Small prepares that are slow for another reason cannot stop the large transfers.
  private static final double MIN_PREPARE_BYTES_PER_SECOND = 8e6;
  private static final double MIN_READ_BYTES_PER_SECOND = 32e6;

  private final EventLoop loop;
  private final LongSupplier roundTripNanos;
  private final LargeRateLimit prepareRateLimit;
  private final LargeRateLimit readRateLimit;

  /** One small prepare at a time is timed. */
  private boolean isSampling;

  private long sampleStartNanos;

  final int minLargeBytes;
  final TransferQueue prepares;
  final TransferQueue reads;
  final TransferQueue pages;
  final ReplyBacklog replyBacklog;

  /**
   * @param storageCheck returns whether the log and the state store keep up with their input
   */
  LargeTransfers(
      EventLoop loop,
      RequestLimits limits,
      BooleanSupplier storageCheck,
      LongSupplier roundTripNanos,
      Consumer<InboundRequest> refusal) {
    this.loop = loop;
    this.roundTripNanos = roundTripNanos;
    prepareRateLimit = new LargeRateLimit(loop, MIN_PREPARE_BYTES_PER_SECOND);
    readRateLimit = new LargeRateLimit(loop, MIN_READ_BYTES_PER_SECOND);
    minLargeBytes = limits.minLargeBytes();
    long maxBytes = limits.maxUnansweredBytes();
    ReplyBacklog backlog = new ReplyBacklog(loop, maxBytes);
    Predicate<InboundRequest> replyCheck = request -> backlog.hasCapacity(request.getConnection());
    replyBacklog = backlog;
    prepares =
        new TransferQueue(
            loop,
            prepareRateLimit,
            limits.largeWindowBytes(),
            maxBytes,
            _ -> storageCheck.getAsBoolean(),
            refusal);
    reads =
        new TransferQueue(
            loop, readRateLimit, limits.largeWindowBytes(), maxBytes, replyCheck, refusal);
    pages = new TransferQueue(loop, null, MAX_PAGE_COUNT, maxBytes, replyCheck, refusal);
  }

  void startLatencySample(InboundRequest smallPrepare) {
    if (!isSampling) {
      isSampling = true;
      sampleStartNanos = loop.getMonotonicNanos();
      smallPrepare.isLatencySample = true;
    }
  }

  void finishLatencySample() {
    isSampling = false;
    long delayNanos = loop.getMonotonicNanos() - sampleStartNanos - roundTripNanos.getAsLong();
    prepareRateLimit.addSample(delayNanos);
    readRateLimit.addSample(delayNanos);
  }

  void discardRequests(long connectionId) {
    for (TransferQueue queue : List.of(prepares, reads, pages)) {
      queue.refuseWaiting(request -> request.getConnectionId() == connectionId);
    }
  }

  /** The vote of a decided attempt would hold its keys until recovery. */
  void discardPrepare(AttemptId id, int shardId) {
    prepares.refuseWaiting(
        request ->
            request.getFrame().shardId() == shardId
                && request.getFrame().request() instanceof Request.Prepare prepare
                && prepare.id().equals(id));
  }
}
