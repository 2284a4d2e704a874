package io.intervalkv.verification.load;

import io.grpc.StatusException;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/** One session of gateway calls, which pass on the greatest token so far. Thread-safe. */
final class GatewayCaller implements AutoCloseable {
  /** Covers the class loading of a gateway that has just started. */
  private static final Duration TIMEOUT_SLACK = Duration.ofSeconds(15);

  private final Session session;
  private final Recorder recorder;
  private final GatewayProcess gateway;
  private final AtomicReference<String> sessionToken = new AtomicReference<>("");

  /** {@code session} supplies the ids and the record, and must run no transaction itself. */
  GatewayCaller(Session session, GatewayProcess gateway) {
    this.session = session;
    this.recorder = session.getRecorder();
    this.gateway = gateway;
  }

  void runTransaction(Request<RecordedTransaction> request) {
    Session.Invocation invocation =
        session.createInvocation(
            new Request<>(
                Attempt.GATEWAY_PREFIX + request.workload(),
                request.timeout().plus(TIMEOUT_SLACK),
                request.tokenSource(),
                request.body()),
            session.createId());
    long beginNanos = recorder.getNanos();
    Session tokenSource = request.tokenSource();
    if (tokenSource != null) {
      raiseToken(tokenSource.getDatabase().getSessionToken().toString());
    }
    TransactionOptions options =
        TransactionOptions.newBuilder()
            .setTimeoutMs((int) request.timeout().toMillis())
            .setSessionToken(sessionToken.get())
            .build();
    try (GatewayStream stream =
        new GatewayStream(createStub(invocation.timeout()).transact(), options, this::raiseToken)) {
      boolean isRetried = true;
      while (isRetried) {
        isRetried =
            runAttempt(new RecordedTransaction(session, invocation, stream, beginNanos), request);
      }
    }
  }

  /** Returns whether the gateway asks for another attempt. */
  private boolean runAttempt(
      RecordedTransaction transaction, Request<RecordedTransaction> request) {
    try {
      transaction.runBody(request);
      if (transaction.writes.isEmpty()) {
        session.recordAttempt(transaction.createAttempt(Status.NO_WRITES, 0));
        return false;
      }
      Attempt attempt = session.recordAttempt(transaction.createAttempt(transaction.commit()));
      if (attempt.status() == Status.UNKNOWN && attempt.transactionId() != null) {
        queryOutcome(attempt.id(), attempt.transactionId());
      }
      return false;
    } catch (GatewayStream.AttemptAbortedException abort) {
      session.recordAttempt(transaction.createAttempt(Status.ABORTED, 0));
      return abort.isRetried;
    }
  }

  /** Asks once. {@link OutcomeResolver} repeats the query through the Java client. */
  private void queryOutcome(long attemptId, String transactionId) {
    GetOutcomeResponse response;
    try {
      response =
          createStub(TIMEOUT_SLACK)
              .getOutcome(GetOutcomeRequest.newBuilder().setTransactionId(transactionId).build());
    } catch (StatusException brokenCall) {
      return;
    }
    Code errorCode = response.getError().getCode();
    if (!response.hasError()) {
      raiseToken(response.getSessionToken());
      recorder.record(
          new Event.OutcomeQuery(
              attemptId,
              session.getNumber(),
              recorder.getNanos(),
              response.hasCommitted(),
              response.getCommitted().getVersion()));
    } else if (errorCode != Code.UNAVAILABLE && errorCode != Code.OVERLOADED) {
      recorder.recordAnomaly(
          ViolationKind.UNDOCUMENTED_BEHAVIOR,
          "GetOutcome of "
              + attemptId
              + " got "
              + errorCode.name()
              + ": "
              + response.getError().getMessage());
    }
  }

  private GatewayGrpc.GatewayBlockingV2Stub createStub(Duration timeout) {
    return GatewayGrpc.newBlockingV2Stub(gateway.getChannel()).withDeadlineAfter(timeout);
  }

  private void raiseToken(String token) {
    sessionToken.accumulateAndGet(token, BinaryOperator.maxBy(Comparator.<String>naturalOrder()));
  }

  @Override
  public void close() {
    session.close();
  }
}
