package io.intervalkv.bench.store;

import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.RequestResult.Status;
import io.intervalkv.bench.verification.HistoryPartition;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.LoggedRequest.ObservedRead;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.verification.RequestLog;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRecords;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.bench.workload.UpdateMode;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs bookings and releases with the client library's retries. Bookings are distributed
 * round-robin over the sessions, and a release uses the session of its booking.
 */
public final class ReservationClient implements RequestExecutor {
  /**
   * Where and what the client logs.
   *
   * @param isCommitAnnounced whether each attempt's id reaches the file before its commit begins,
   *     which a client that is going to die requires
   */
  public record LogOptions(RequestLog log, HistoryPartition history, boolean isCommitAnnounced) {}

  /** The result of the body of an attempt, which depends on its reads. */
  private enum BodyResult {
    WRITTEN,
    SOLD_OUT,
    MISSING_KEY
  }

  private static final ResultCodec<BodyResult> RESULT_CODEC =
      new ResultCodec<>(
          result -> result.name().getBytes(StandardCharsets.UTF_8),
          bytes -> BodyResult.valueOf(new String(bytes, StandardCharsets.UTF_8)));

  /** Matches the numbers of a refusal's message that do not identify its cause. */
  private static final Pattern VARIABLE_NUMBER = Pattern.compile("(?<!node )\\b[0-9]+");

  private final List<Database> sessions;
  private final ReservationParameters parameters;
  private final ReservationKeys keys;
  private final LogOptions logOptions;
  private final boolean hasIdempotencyKeys;

  public ReservationClient(
      List<Database> sessions,
      ReservationParameters parameters,
      ReservationKeys keys,
      LogOptions logOptions,
      boolean hasIdempotencyKeys) {
    this.hasIdempotencyKeys = hasIdempotencyKeys;
    this.sessions = sessions;
    this.parameters = parameters;
    this.keys = keys;
    this.logOptions = logOptions;
  }

  @Override
  public CompletableFuture<RequestResult> executeRequest(
      ReservationRequest request, AttemptObserver observer) {
    Execution execution = new Execution(request, observer, sessions.size());
    return sessions
        .get(execution.sessionIndex)
        .runTransactionForResultAsync(
            execution.createOptions(), RESULT_CODEC, execution::runAttempt)
        .handle(execution::handleEnd);
  }

  /** Returns an executor that uses {@code connections} in place of the sessions. */
  RequestExecutor createGatewayExecutor(List<GatewayConnection> connections) {
    return (request, observer) -> {
      Execution execution = new Execution(request, observer, connections.size());
      return connections
          .get(execution.sessionIndex)
          .runTransaction(
              execution.updateKeys, execution.plainKeys, observer, execution::runGatewayAttempt)
          .handle(execution::handleEnd);
    };
  }

  /** Like {@link #executeRequest}, through the blocking API on a new virtual thread. */
  CompletableFuture<RequestResult> executeBlockingRequest(
      ReservationRequest request, AttemptObserver observer) {
    return CompletableFuture.supplyAsync(
        () -> {
          Execution execution = new Execution(request, observer, sessions.size());
          Database session = sessions.get(execution.sessionIndex);
          try {
            return execution.handleResult(
                session.runTransactionForResult(
                    execution.createOptions(), RESULT_CODEC, execution::runBlockingAttempt));
          } catch (DatabaseException exception) {
            return execution.handleError(exception);
          }
        },
        Thread::startVirtualThread);
  }

  /** The frequent refusals have no number, and the pattern would cost more than they do. */
  private static String describeRefusal(String message) {
    return message.chars().anyMatch(Character::isDigit)
        ? VARIABLE_NUMBER.matcher(message).replaceAll("N")
        : message;
  }

  /** The state of one request. Only the thread that runs its attempts uses it. */
  private final class Execution {
    private final ReservationRequest request;
    private final int sessionIndex;
    private final AttemptTimer timer;
    private final long startNanos = System.nanoTime();
    private final boolean isHistoryRecorded;
    private final Key shipmentKey;
    private final List<Key> readKeys;
    private final List<Key> updateKeys = new ArrayList<>();
    private final List<Key> plainKeys = new ArrayList<>();
    private List<ObservedRead> reads = List.of();
    private String transactionId = "";
    private int attemptCount;

    Execution(ReservationRequest request, AttemptObserver observer, int sessionCount) {
      this.request = request;
      this.sessionIndex = request.booking().shipmentId().sequence() % sessionCount;
      this.isHistoryRecorded = logOptions.history().hasCheckedKey(request.booking());
      this.timer = new AttemptTimer(observer);
      int[] resourceIndexes = request.booking().resourceIndexes();
      shipmentKey = keys.createShipmentKey(request.booking().shipmentId());
      readKeys = new ArrayList<>(resourceIndexes.length + 1);
      for (int resourceIndex : resourceIndexes) {
        readKeys.add(keys.createResourceKey(resourceIndex));
      }
      if (request.isRelease()) {
        readKeys.add(shipmentKey);
      }
      int firstReadPosition = parameters.hasCounters() ? resourceIndexes.length : 0;
      for (int position = firstReadPosition; position < readKeys.size(); position++) {
        (isReadForUpdate(position) ? updateKeys : plainKeys).add(readKeys.get(position));
      }
    }

    TransactionOptions createOptions() {
      if (!hasIdempotencyKeys) {
        return TransactionOptions.DEFAULT;
      }
      ShipmentId id = request.booking().shipmentId();
      return TransactionOptions.DEFAULT.withIdempotencyKey(
          request.isRelease() ? "intervalkv-bench.release" : "intervalkv-bench.book",
          parameters.runId() + "/" + id.clientIndex() + "/" + id.sequence(),
          ReservationRecords.encodeShipment(request.booking()));
    }

    CompletableFuture<BodyResult> runAttempt(Transaction transaction) {
      beginAttempt(transaction);
      return (hasReads()
              ? transaction.getAllVersionedForUpdateAsync(updateKeys, plainKeys)
              : CompletableFuture.completedFuture(List.<VersionedValue>of()))
          .thenApply(values -> bufferWrites(transaction, values));
    }

    BodyResult runBlockingAttempt(Transaction transaction) {
      beginAttempt(transaction);
      return bufferWrites(
          transaction,
          hasReads() ? transaction.getAllVersionedForUpdate(updateKeys, plainKeys) : List.of());
    }

    BodyResult runGatewayAttempt(List<VersionedValue> values, WriteBuffer writes) {
      resetAttempt();
      return writeRecords(writes, orderValues(values));
    }

    private void beginAttempt(Transaction transaction) {
      timer.startAttempt(transaction);
      resetAttempt();
    }

    private void resetAttempt() {
      attemptCount++;
      reads = List.of();
      transactionId = "";
    }

    private boolean hasReads() {
      return !updateKeys.isEmpty() || !plainKeys.isEmpty();
    }

    /**
     * @param values those of {@link #updateKeys}, followed by those of {@link #plainKeys}
     */
    private BodyResult bufferWrites(Transaction transaction, List<VersionedValue> values) {
      BodyResult result;
      if (!parameters.hasCounters()) {
        result = writeRecords(WriteBuffer.wrapTransaction(transaction), orderValues(values));
      } else if (request.isRelease()) {
        result = releaseCounters(transaction, values.getFirst());
      } else {
        result = addToCounters(transaction, -1);
      }
      if (result == BodyResult.WRITTEN) {
        startCommit(transaction);
      }
      return result;
    }

    private List<VersionedValue> orderValues(List<VersionedValue> values) {
      List<VersionedValue> orderedValues = new ArrayList<>(values.size());
      int updateIndex = 0;
      int plainIndex = updateKeys.size();
      for (int position = 0; position < values.size(); position++) {
        orderedValues.add(values.get(isReadForUpdate(position) ? updateIndex++ : plainIndex++));
      }
      return orderedValues;
    }

    private boolean isReadForUpdate(int position) {
      return parameters.updateMode() == UpdateMode.READ_FOR_UPDATE && isWritten(position);
    }

    private boolean isWritten(int position) {
      return position == request.booking().resourceIndexes().length
          || request.booking().isTaken(position);
    }

    private BodyResult releaseCounters(Transaction transaction, VersionedValue shipment) {
      if (shipment.value().isEmpty()) {
        return BodyResult.MISSING_KEY;
      }
      if (isHistoryRecorded) {
        reads = List.of(new ObservedRead(shipment.writeVersion(), 0));
      }
      return addToCounters(transaction, 1);
    }

    private BodyResult addToCounters(Transaction transaction, int delta) {
      for (int position = 0; position < request.booking().resourceIndexes().length; position++) {
        transaction.add(readKeys.get(position), delta, 0, Long.MAX_VALUE);
      }
      return writeShipment(WriteBuffer.wrapTransaction(transaction));
    }

    private BodyResult writeRecords(WriteBuffer writes, List<VersionedValue> values) {
      for (VersionedValue value : values) {
        if (value.value().isEmpty()) {
          return BodyResult.MISSING_KEY;
        }
      }
      if (isHistoryRecorded) {
        recordReads(values);
      }
      if (!request.isRelease() && isSoldOut(values)) {
        return BodyResult.SOLD_OUT;
      }
      Booking booking = request.booking();
      for (int position = 0; position < booking.resourceIndexes().length; position++) {
        if (booking.isTaken(position)) {
          writes.addWrite(
              readKeys.get(position),
              ReservationRecords.addCapacity(
                  getResource(values.get(position)), request.isRelease() ? 1 : -1));
        }
      }
      return writeShipment(writes);
    }

    private BodyResult writeShipment(WriteBuffer writes) {
      writes.addWrite(
          shipmentKey,
          request.isRelease() ? null : ReservationRecords.encodeShipment(request.booking()));
      return BodyResult.WRITTEN;
    }

    /** Completes the body of an attempt, whose commit call follows at once. */
    private void startCommit(Transaction transaction) {
      if (logOptions.isCommitAnnounced()) {
        transactionId = transaction.getId().toString();
        logRequest(Outcome.UNKNOWN, 0);
        logOptions.log().flush();
      }
      timer.startCommitCall();
    }

    private boolean isSoldOut(List<VersionedValue> values) {
      for (int position = 0; position < values.size(); position++) {
        if (request.booking().isTaken(position) && getCapacity(values.get(position)) <= 0) {
          return true;
        }
      }
      return false;
    }

    private void recordReads(List<VersionedValue> values) {
      reads = new ArrayList<>(values.size());
      for (VersionedValue value : values) {
        boolean isResource = reads.size() < request.booking().resourceIndexes().length;
        reads.add(new ObservedRead(value.writeVersion(), isResource ? getCapacity(value) : 0));
      }
    }

    RequestResult handleEnd(TransactionResult<BodyResult> result, @Nullable Throwable error) {
      return error == null ? handleResult(result) : handleError(error);
    }

    RequestResult handleResult(TransactionResult<BodyResult> result) {
      return timer.addBudget(convertResult(result));
    }

    RequestResult handleError(Throwable error) {
      RequestResult result = timer.addBudget(convertError(error));
      return error instanceof DatabaseOverloadedException
          ? result.withRefusalCause(describeRefusal(String.valueOf(error.getMessage())))
          : result;
    }

    private RequestResult convertResult(TransactionResult<BodyResult> result) {
      return switch (result.value()) {
        case WRITTEN -> {
          logRequest(Outcome.COMMITTED, result.commitVersion().orElseThrow());
          yield new RequestResult(Status.COMMITTED, attemptCount);
        }
        case SOLD_OUT -> {
          logRequest(Outcome.NOT_COMMITTED, 0);
          yield new RequestResult(Status.SOLD_OUT, attemptCount);
        }
        case MISSING_KEY -> {
          logRequest(Outcome.MISSING_KEY, 0);
          yield new RequestResult(Status.FAILED, attemptCount, "missing key");
        }
      };
    }

    private RequestResult convertError(Throwable error) {
      String cause = error.getClass().getSimpleName();
      // An unsettled call has written nothing, and no other call has used its idempotency key.
      if (error instanceof OutcomeUnknownException unknown
          && !(error instanceof UnsettledRequestException)) {
        transactionId = unknown.getTransactionId().toString();
        logRequest(Outcome.UNKNOWN, 0);
        return new RequestResult(Status.UNKNOWN, attemptCount, cause);
      }
      if (error instanceof CounterException failure) {
        boolean isSoldOut =
            failure.getReason() == AbortReason.BOUND_VIOLATED && !request.isRelease();
        logRequest(isSoldOut ? Outcome.NOT_COMMITTED : Outcome.MISSING_KEY, 0);
        return isSoldOut
            ? new RequestResult(Status.SOLD_OUT, attemptCount)
            : new RequestResult(Status.FAILED, attemptCount, cause);
      }
      if (error instanceof DatabaseException) {
        logRequest(Outcome.NOT_COMMITTED, 0);
        return new RequestResult(Status.FAILED, attemptCount, cause);
      }
      throw new CompletionException(error);
    }

    private void logRequest(Outcome outcome, long commitVersion) {
      logOptions
          .log()
          .append(
              new LoggedRequest(
                  request,
                  sessionIndex,
                  outcome,
                  commitVersion,
                  transactionId,
                  startNanos,
                  System.nanoTime(),
                  reads));
    }

    private int getCapacity(VersionedValue resource) {
      return ReservationRecords.getRemainingCapacity(getResource(resource));
    }

    private byte[] getResource(VersionedValue resource) {
      return ReservationRecords.adoptResource(resource.value().orElseThrow(), parameters);
    }
  }
}
