package io.intervalkv.verification.load;

import io.intervalkv.client.CounterException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of {@code runTransaction}, which claims that every attempt but the last one aborted. */
final class RetriedCall {
  private final Session session;
  private final Recorder recorder;
  private final Request<RecordedTransaction> request;
  private final Session.Invocation invocation;

  /** An attempt begins before its body is called, so this is the last time known to precede it. */
  private long previousEndNanos;

  private @Nullable RecordedTransaction lastAttempt;
  private int bodyRunCount;
  private boolean isOutcomeUnknown;

  RetriedCall(Session session, Request<RecordedTransaction> request, long requestId) {
    this.session = session;
    this.recorder = session.getRecorder();
    this.request = request;
    this.invocation = session.createInvocation(request, requestId);
    this.previousEndNanos = recorder.getNanos();
  }

  void run() {
    TransactionResult<String> result =
        recordCall(
            () ->
                session.getDatabase().runTransactionForResult(invocation.options(), this::runBody));
    if (result != null
        && (lastAttempt == null
            || Long.parseLong(result.value()) != lastAttempt.getId()
            || result.attemptCount() != bodyRunCount)) {
      recorder.recordAnomaly(
          ViolationKind.UNDOCUMENTED_BEHAVIOR,
          "request %d returned %s after %d attempts"
              .formatted(invocation.requestId(), result, bodyRunCount));
    }
  }

  /** Runs with the idempotency key {@code keyName}. */
  IdempotentCaller.Result runWithKey(String keyName, byte[] content) {
    TransactionOptions options =
        invocation.options().withIdempotencyKey(IdempotentCaller.SCOPE, keyName, content);
    try {
      TransactionResult<String> result =
          recordCall(
              () ->
                  session
                      .getDatabase()
                      .runTransactionForResult(options, ResultCodec.STRING, this::runBody));
      Event.Response response =
          result == null
              ? null
              : new Event.Response(
                  invocation.requestId(),
                  Long.parseLong(result.value()),
                  result.commitVersion().orElse(0),
                  result.isReplayed());
      return new IdempotentCaller.Result(
          response, bodyRunCount > 0, false, response == null && !isOutcomeUnknown);
    } catch (IdempotencyMismatchException mismatch) {
      finishAttempt(Status.ABORTED, 0);
      return new IdempotentCaller.Result(null, bodyRunCount > 0, true, false);
    }
  }

  /** Makes the call and records its last attempt. Returns null after a documented failure. */
  private @Nullable TransactionResult<String> recordCall(Supplier<TransactionResult<String>> call) {
    try {
      TransactionResult<String> result =
          recorder.timeCall("runTransaction", request.timeout(), call);
      if (result.isReplayed()) {
        finishAttempt(Status.ABORTED, 0);
      } else {
        finishAttempt(
            result.commitVersion().isPresent() ? Status.COMMITTED : Status.NO_WRITES,
            result.commitVersion().orElse(0));
      }
      return result;
    } catch (TransactionAbortedException
        | DatabaseUnavailableException
        | KeyOverloadedException
        | IdempotentCaller.RollbackException
        | UnsettledRequestException failure) {
      isOutcomeUnknown = failure instanceof UnsettledRequestException;
      finishAttempt(Status.ABORTED, 0);
    } catch (CounterException rejection) {
      session.recordAttempt(
          Objects.requireNonNull(lastAttempt).createAttempt(rejection.getResult()));
    } catch (OutcomeUnknownException unknown) {
      isOutcomeUnknown = true;
      finishAttempt(Status.UNKNOWN, 0);
    }
    return null;
  }

  /** Returns the id of the attempt, which identifies the result in a replay. */
  private String runBody(Transaction transaction) {
    finishAttempt(Status.ABORTED, 0);
    RecordedTransaction attempt =
        new RecordedTransaction(
            session,
            invocation,
            new ClientTransaction(transaction, session.isAsync()),
            previousEndNanos);
    lastAttempt = attempt;
    bodyRunCount++;
    try {
      attempt.runBody(request);
      return Long.toString(attempt.getId());
    } finally {
      previousEndNanos = recorder.getNanos();
    }
  }

  private void finishAttempt(Status status, long version) {
    if (lastAttempt != null) {
      session.recordAttempt(lastAttempt.createAttempt(status, version));
    }
  }
}
