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
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs bookings and releases in one IntervalKV session, with the client library's retries. */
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

  private final Database database;
  private final ReservationParameters parameters;
  private final ReservationKeys keys;
  private final LogOptions logOptions;

  public ReservationClient(
      Database database,
      ReservationParameters parameters,
      ReservationKeys keys,
      LogOptions logOptions) {
    this.database = database;
    this.parameters = parameters;
    this.keys = keys;
    this.logOptions = logOptions;
  }

  @Override
  public CompletableFuture<RequestResult> executeRequest(
      ReservationRequest request, AttemptObserver observer) {
    Execution execution = new Execution(request, observer);
    return database
        .runTransactionForResultAsync(TransactionOptions.DEFAULT, execution::runAttempt)
        .handle(
            (result, error) ->
                error == null ? execution.handleResult(result) : execution.handleError(error));
  }

  /** The state of one request. The session's event loop owns it after the constructor. */
  private final class Execution {
    private final ReservationRequest request;
    private final AttemptTimer timer;
    private final long startNanos = System.nanoTime();
    private final boolean isHistoryRecorded;
    private final Key shipmentKey;
    private final List<Key> readKeys;
    private List<ObservedRead> reads = List.of();
    private String transactionId = "";
    private int attemptCount;

    Execution(ReservationRequest request, AttemptObserver observer) {
      this.request = request;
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
    }

    CompletableFuture<BodyResult> runAttempt(Transaction transaction) {
      transaction.setResultListener(timer);
      attemptCount++;
      reads = List.of();
      transactionId = "";
      return switch (parameters.updateMode()) {
        case READ_FOR_UPDATE ->
            readForUpdate(transaction).thenApply(values -> writeRecords(transaction, values));
        case PLAIN_READ ->
            transaction
                .getAllVersionedAsync(readKeys)
                .thenApply(values -> writeRecords(transaction, values));
        case COUNTER_ADD ->
            request.isRelease()
                ? transaction
                    .getAllVersionedAsync(List.of(shipmentKey))
                    .thenApply(values -> releaseCounters(transaction, values.getFirst()))
                : CompletableFuture.completedFuture(addToCounters(transaction, -1));
      };
    }

    /** Claims the keys to be written, and returns all values in the order of {@link #readKeys}. */
    private CompletableFuture<List<VersionedValue>> readForUpdate(Transaction transaction) {
      List<Key> updateKeys = new ArrayList<>(readKeys.size());
      List<Key> plainKeys = new ArrayList<>(readKeys.size());
      for (int position = 0; position < readKeys.size(); position++) {
        (isWritten(position) ? updateKeys : plainKeys).add(readKeys.get(position));
      }
      return transaction
          .getAllVersionedForUpdateAsync(updateKeys, plainKeys)
          .thenApply(
              values -> {
                List<VersionedValue> orderedValues = new ArrayList<>(values.size());
                int updateIndex = 0;
                int plainIndex = updateKeys.size();
                for (int position = 0; position < values.size(); position++) {
                  orderedValues.add(values.get(isWritten(position) ? updateIndex++ : plainIndex++));
                }
                return orderedValues;
              });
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
      return writeShipment(transaction);
    }

    private BodyResult writeRecords(Transaction transaction, List<VersionedValue> values) {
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
          transaction.put(
              readKeys.get(position),
              ReservationRecords.addCapacity(
                  getResource(values.get(position)), request.isRelease() ? 1 : -1));
        }
      }
      return writeShipment(transaction);
    }

    /** Completes the body of an attempt, whose commit call follows at once. */
    private BodyResult writeShipment(Transaction transaction) {
      if (request.isRelease()) {
        transaction.delete(shipmentKey);
      } else {
        transaction.put(shipmentKey, ReservationRecords.encodeShipment(request.booking()));
      }
      if (logOptions.isCommitAnnounced()) {
        transactionId = transaction.getId().toString();
        logRequest(Outcome.UNKNOWN, 0);
        logOptions.log().flush();
      }
      timer.startCommitCall();
      return BodyResult.WRITTEN;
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

    RequestResult handleResult(TransactionResult<BodyResult> result) {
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

    RequestResult handleError(Throwable error) {
      String cause = error.getClass().getSimpleName();
      if (error instanceof OutcomeUnknownException unknown) {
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
