package io.intervalkv.server.request;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The queues in which the requests of one loop wait before they move large values. */
final class LargeTransfers {
  // Small prepares that are slow for another reason cannot stop the large transfers.
  private static final double MIN_PREPARE_BYTES_PER_SECOND = 8e6;
  private static final double MIN_READ_BYTES_PER_SECOND = 32e6;

  // The time in which the prepare must follow its reservation.
  private static final long RESERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RESERVATION_NANOS_PER_BYTE = 100;

  private static final Reply RESERVED = new Reply.ReadReply(List.of());

  private record ReservationKey(AttemptId id, int shardId) {}

  private final EventLoop loop;
  private final Map<ReservationKey, TransferQueue.Transfer> reservations = new HashMap<>();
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

  /** Bounds only the memory of the lookups below {@link #minLargeBytes}, so these rarely wait. */
  final TransferQueue smallReads;

  final ReplyBacklog replyBacklog;
  final UploadTable uploads;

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
    uploads = new UploadTable(loop);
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
    pages = new TransferQueue(loop, null, limits.getMaxPageCount(), maxBytes, replyCheck, refusal);
    smallReads =
        new TransferQueue(
            loop,
            null,
            maxBytes / 2,
            maxBytes,
            request -> !request.getConnection().isCongested(),
            refusal);
  }

  /** Runs {@code action} once the large prepare is in the window, usually by its reservation. */
  void addPrepare(InboundRequest request, Request.Prepare prepare, Runnable action) {
    TransferQueue.Transfer reserved =
        reservations.remove(new ReservationKey(prepare.id(), request.getFrame().shardId()));
    if (reserved == null) {
      prepares.addTransfer(
          request,
          computeRank(prepare.id(), prepare.startMicros()),
          request.getFrameBytes(),
          action);
    } else {
      prepares.startReservedTransfer(reserved, request, action);
    }
  }

  /** Answers the {@link Request.Reserve} once its bytes are in the window. */
  void addReservation(InboundRequest request) {
    Request.Reserve reserve = (Request.Reserve) request.getFrame().request();
    int sizeBytes = Math.min(reserve.sizeBytes(), Limits.MAX_FRAME_BYTES);
    ReservationKey key = new ReservationKey(reserve.id(), request.getFrame().shardId());
    if (sizeBytes == 0) {
      discardPrepare(key.id, key.shardId);
    } else {
      uploads.addUpload(key.id, sizeBytes, request);
    }
    if (sizeBytes < minLargeBytes) {
      request.sendReply(RESERVED);
      return;
    }
    prepares.addTransfer(
        request,
        computeRank(reserve.id(), reserve.startMicros()),
        sizeBytes,
        () -> {
          cancelReservation(key);
          reservations.put(key, Objects.requireNonNull(request.transfer));
          prepares.reservedTransfers.add(request.transfer);
          request.transfer = null;
          loop.schedule(
              RESERVATION_NANOS + sizeBytes * RESERVATION_NANOS_PER_BYTE,
              () -> cancelReservation(key));
          request.sendReply(RESERVED);
        });
  }

  /** Orders the attempts by age. The random low bits make all loops agree on equally old ones. */
  private static long computeRank(AttemptId id, long startMicros) {
    return startMicros << 10 | (id.nonce() & 1023);
  }

  private void cancelReservation(ReservationKey key) {
    TransferQueue.Transfer reserved = reservations.remove(key);
    if (reserved != null) {
      reserved.releaseBytes();
    }
  }

  void startLatencySample(InboundRequest smallPrepare) {
    if (!isSampling) {
      isSampling = true;
      sampleStartNanos = loop.getMonotonicNanos();
      smallPrepare.isLatencySample = true;
    }
  }

  void cancelLatencySample() {
    isSampling = false;
  }

  void finishLatencySample() {
    isSampling = false;
    long delayNanos = loop.getMonotonicNanos() - sampleStartNanos - roundTripNanos.getAsLong();
    prepareRateLimit.addSample(delayNanos);
    readRateLimit.addSample(delayNanos);
  }

  int getWaitingCount() {
    return prepares.getWaitingCount() + reads.getWaitingCount() + pages.getWaitingCount();
  }

  void discardRequests(long connectionId) {
    uploads.removeUploads(connectionId);
    for (TransferQueue queue : List.of(prepares, reads, pages, smallReads)) {
      queue.refuseWaiting(request -> request.getConnectionId() == connectionId);
    }
  }

  /** The vote of a decided attempt would hold its keys until recovery. */
  void discardPrepare(AttemptId id, int shardId) {
    uploads.removeUpload(id);
    if (!reservations.isEmpty()) {
      cancelReservation(new ReservationKey(id, shardId));
    }
    prepares.refuseWaiting(
        request ->
            request.getFrame().shardId() == shardId
                && switch (request.getFrame().request()) {
                  case Request.Prepare prepare -> prepare.id().equals(id);
                  case Request.Reserve reserve -> reserve.id().equals(id);
                  default -> false;
                });
  }
}
