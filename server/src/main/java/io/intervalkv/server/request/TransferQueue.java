package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that large requests of one kind move at a time. Small requests share the loop,
 * the log and the connections with them, and so wait behind at most one window of large data.
 */
final class TransferQueue {
  private static final int MAX_WAITING_COUNT = 8192;

  /** Below the delay after which recovery aborts a transaction that has voted elsewhere. */
  private static final long MAX_WAIT_NANOS = FlowControlSettings.DEFAULT.maxQueueWaitNanos();

  /** No event reports that a socket or the storage has drained. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The share of the window that one request waits for, or holds until it is answered. */
  final class Transfer {
    private final InboundRequest request;
    private final long rank;
    private final long sequenceNumber = nextSequenceNumber++;
    private final int sizeBytes;
    private final Runnable action;
    private final long deadlineNanos = loop.getMonotonicNanos() + MAX_WAIT_NANOS;

    private Transfer(InboundRequest request, long rank, int sizeBytes, Runnable action) {
      this.rank = rank;
      this.request = request;
      this.sizeBytes = sizeBytes;
      this.action = action;
    }

    /** Called once. */
    void releaseBytes() {
      if (!removeWaiting(this)) {
        reservedTransfers.remove(this);
        activeBytes -= sizeBytes;
      }
      if (!waitingTransfers.isEmpty() && !isStartScheduled) {
        // Deferred, because the caller may be a leader in the middle of an update.
        isStartScheduled = true;
        loop.execute(TransferQueue.this::startTransfers);
      }
    }
  }

  private final EventLoop loop;
  private final @Nullable LargeRateLimit rateLimit;
  private final long windowBytes;
  private final long maxWaitingBytes;
  private final Predicate<InboundRequest> readinessCheck;
  private final Consumer<InboundRequest> refusal;

  /** In the order of arrival, and so of their deadlines. */
  private final SequencedSet<Transfer> waitingTransfers = new LinkedHashSet<>();

  private final NavigableSet<Transfer> rankedTransfers =
      new TreeSet<>(
          Comparator.<Transfer>comparingLong(transfer -> transfer.rank)
              .thenComparingLong(transfer -> transfer.sequenceNumber));

  /** The started transfers whose data has not arrived. */
  final Set<Transfer> reservedTransfers = new LinkedHashSet<>();

  private long nextSequenceNumber;
  private long activeBytes;
  private long waitingBytes;
  private boolean isStartScheduled;
  private boolean isPollScheduled;

  /**
   * @param rateLimit null if the sizes are not bytes
   * @param windowBytes a larger transfer runs alone
   * @param maxWaitingBytes bounds the frames of the waiting requests
   * @param readinessCheck a request that fails it waits, and later ones pass it
   * @param refusal answers a request that cannot wait any longer
   */
  TransferQueue(
      EventLoop loop,
      @Nullable LargeRateLimit rateLimit,
      long windowBytes,
      long maxWaitingBytes,
      Predicate<InboundRequest> readinessCheck,
      Consumer<InboundRequest> refusal) {
    this.loop = loop;
    this.rateLimit = rateLimit;
    this.windowBytes = windowBytes;
    this.maxWaitingBytes = maxWaitingBytes;
    this.readinessCheck = readinessCheck;
    this.refusal = refusal;
  }

  /**
   * Runs {@code action}, now or later, unless {@code request} is answered or refused first. The
   * lowest {@code rank} starts first.
   */
  void addTransfer(InboundRequest request, long rank, int sizeBytes, Runnable action) {
    request.releaseTransfer();
    if (waitingTransfers.size() >= MAX_WAITING_COUNT || waitingBytes >= maxWaitingBytes) {
      refusal.accept(request);
      return;
    }
    Transfer transfer = new Transfer(request, rank, sizeBytes, action);
    request.transfer = transfer;
    if (waitingTransfers.isEmpty() && hasCapacity(transfer) && readinessCheck.test(request)) {
      startTransfer(transfer);
    } else {
      waitingTransfers.add(transfer);
      rankedTransfers.add(transfer);
      waitingBytes += request.getFrameBytes();
      schedulePoll();
    }
  }

  /**
   * Runs {@code action} for the {@code request} with the data of {@code reserved}. Reservations can
   * exceed the window, so it may first wait for the running transfers, ahead of all others.
   */
  void startReservedTransfer(Transfer reserved, InboundRequest request, Runnable action) {
    if (fitsWindow(Long.MIN_VALUE, reserved.sizeBytes)) {
      reservedTransfers.remove(reserved);
      request.transfer = reserved;
      action.run();
    } else {
      reserved.releaseBytes();
      addTransfer(request, Long.MIN_VALUE, reserved.sizeBytes, action);
    }
  }

  int getWaitingCount() {
    return waitingTransfers.size();
  }

  /** Refuses the waiting requests that {@code filter} selects. */
  void refuseWaiting(Predicate<InboundRequest> filter) {
    if (!waitingTransfers.isEmpty()) {
      waitingTransfers.stream()
          .map(transfer -> transfer.request)
          .filter(filter)
          .toList()
          .forEach(refusal);
    }
  }

  private void startTransfers() {
    isStartScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    while (!waitingTransfers.isEmpty()
        && nowNanos - waitingTransfers.getFirst().deadlineNanos >= 0) {
      InboundRequest request = waitingTransfers.getFirst().request;
      request.endPhase(Phase.LARGE_TRANSFER, null);
      refusal.accept(request);
    }
    // An action may answer other requests, which would invalidate an iterator.
    for (Transfer transfer = rankedTransfers.isEmpty() ? null : rankedTransfers.first();
        transfer != null && hasCapacity(transfer);
        transfer = rankedTransfers.higher(transfer)) {
      if (readinessCheck.test(transfer.request)) {

        transfer.request.endPhase(Phase.LARGE_TRANSFER, null);
        removeWaiting(transfer);
        startTransfer(transfer);
      }
    }
    schedulePoll();
  }

  private boolean hasCapacity(Transfer transfer) {
    return fitsWindow(transfer.rank, transfer.sizeBytes)
        && (rateLimit == null || rateLimit.mayStartTransfer());
  }

  private boolean fitsWindow(long rank, int sizeBytes) {
    // A reservation of a higher rank may wait in another loop for this transfer's transaction.
    long blockingBytes = activeBytes;
    for (Transfer reserved : reservedTransfers) {
      blockingBytes -= reserved.rank >= rank ? reserved.sizeBytes : 0;
    }
    return blockingBytes == 0 || blockingBytes + sizeBytes <= windowBytes;
  }

  private void startTransfer(Transfer transfer) {
    activeBytes += transfer.sizeBytes;
    if (rateLimit != null) {
      rateLimit.startTransfer(transfer.sizeBytes);
    }
    transfer.action.run();
  }

  private boolean removeWaiting(Transfer transfer) {
    boolean isRemoved = waitingTransfers.remove(transfer) && rankedTransfers.remove(transfer);
    waitingBytes -= isRemoved ? transfer.request.getFrameBytes() : 0;
    return isRemoved;
  }

  private void schedulePoll() {
    if (!waitingTransfers.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            isPollScheduled = false;
            startTransfers();
          });
    }
  }
}
