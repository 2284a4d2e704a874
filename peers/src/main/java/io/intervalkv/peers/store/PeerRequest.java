package io.intervalkv.peers.store;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.RequestResult.Status;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.verification.RequestLog;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ReservationRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The application logic, measurements and log entry of one booking or release, for any peer. One
 * thread at a time uses it.
 */
public final class PeerRequest {
  /** The default of an IntervalKV transaction, its retries included. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The new values of the taken resources. */
  public record Updates(int[] resourceIndexes, byte[][] values) {}

  private final ReservationRequest request;
  private final ReservationParameters parameters;
  private final AttemptObserver observer;
  private final RequestLog log;
  private final long shipmentKey;
  private final CompletableFuture<RequestResult> result = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();
  private int attemptCount;
  private boolean isCommitting;
  private long commitStartNanos;

  PeerRequest(
      ReservationRequest request,
      ReservationParameters parameters,
      AttemptObserver observer,
      RequestLog log) {
    this.request = request;
    this.parameters = parameters;
    this.observer = observer;
    this.log = log;
    shipmentKey = PeerStore.computeShipmentKey(parameters, request.booking().shipmentId());
  }

  public boolean isRelease() {
    return request.isRelease();
  }

  public int[] getResourceIndexes() {
    return request.booking().resourceIndexes();
  }

  public long getShipmentKey() {
    return shipmentKey;
  }

  public byte[] encodeShipment() {
    return ReservationRecords.encodeShipment(request.booking());
  }

  /** Returns false, and ends the request, after its timeout. */
  public boolean startAttempt() {
    if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
      completeRequest(Outcome.NOT_COMMITTED, Status.FAILED, "timeout");
      return false;
    }
    attemptCount++;
    return true;
  }

  /**
   * Returns the writes of an attempt, whose commit call begins now. Returns null, and ends the
   * request, if there is nothing to write.
   *
   * @param readValues by position in {@link #getResourceIndexes}; null for an absent resource
   */
  public @Nullable Updates computeUpdates(
      IntFunction<byte @Nullable []> readValues, boolean isShipmentPresent) {
    Booking booking = request.booking();
    int takenCount = Integer.bitCount(booking.takenMask());
    Updates updates = new Updates(new int[takenCount], new byte[takenCount][]);
    boolean isKeyMissing = isRelease() && !isShipmentPresent;
    boolean isSoldOut = false;
    int updateCount = 0;
    for (int position = 0; position < booking.resourceIndexes().length; position++) {
      byte[] storedValue = readValues.apply(position);
      if (storedValue == null) {
        isKeyMissing = true;
      } else if (booking.isTaken(position)) {
        byte[] value = ReservationRecords.adoptResource(storedValue, parameters);
        isSoldOut |= !isRelease() && ReservationRecords.getRemainingCapacity(value) <= 0;
        updates.resourceIndexes()[updateCount] = booking.resourceIndexes()[position];
        updates.values()[updateCount++] =
            ReservationRecords.addCapacity(value, isRelease() ? 1 : -1);
      }
    }
    if (isKeyMissing) {
      completeRequest(Outcome.MISSING_KEY, Status.FAILED, "missing key");
      return null;
    }
    if (isSoldOut) {
      completeRequest(Outcome.NOT_COMMITTED, Status.SOLD_OUT, "");
      return null;
    }
    isCommitting = true;
    commitStartNanos = System.nanoTime();
    return updates;
  }

  public void handleCommit() {
    endCommitCall();
    completeRequest(Outcome.COMMITTED, Status.COMMITTED, "");
  }

  /** The attempt did not commit, and the caller starts another. */
  public void handleAbort(String reason) {
    endCommitCall();
    observer.recordAbort(reason);
  }

  /** Ends the request after an error that may have left a commit call without an answer. */
  public void handleFailure(String cause) {
    if (isCommitting) {
      endCommitCall();
      completeRequest(Outcome.UNKNOWN, Status.UNKNOWN, cause);
    } else {
      completeRequest(Outcome.NOT_COMMITTED, Status.FAILED, cause);
    }
  }

  /** Ends the benchmark. */
  public void handleFatalError(Throwable error) {
    result.completeExceptionally(error);
  }

  CompletableFuture<RequestResult> getResult() {
    return result;
  }

  private void endCommitCall() {
    if (isCommitting) {
      isCommitting = false;
      observer.recordCommitCall(System.nanoTime() - commitStartNanos);
    }
  }

  private void completeRequest(Outcome outcome, Status status, String failureCause) {
    log.append(
        new LoggedRequest(
            request,
            /* sessionIndex= */ 0,
            outcome,
            outcome == Outcome.COMMITTED ? PeerStore.COMMIT_VERSION : 0,
            outcome == Outcome.UNKNOWN
                ? PeerStore.formatTransactionId(shipmentKey, isRelease())
                : "",
            startNanos,
            System.nanoTime(),
            List.of()));
    result.complete(new RequestResult(status, attemptCount, failureCause));
  }
}
