package io.intervalkv.verification.load;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import io.intervalkv.gateway.v1.IdempotencyKey;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** One session of gateway calls, which pass on the greatest token so far. Thread-safe. */
final class GatewayCaller implements IdempotentCaller, AutoCloseable {
  /** Covers the class loading of a gateway that has just started. */
  private static final Duration TIMEOUT_SLACK = Duration.ofSeconds(15);

  /** An open stream. All its attempts began after {@code beginNanos}. */
  private record Call(Session.Invocation invocation, long beginNanos, GatewayStream stream)
      implements AutoCloseable {
    @Override
    public void close() {
      stream.close();
    }
  }

  /** {@code abortResponse} has no result unless a response of the gateway aborted the attempt. */
  private record AttemptResult(Attempt attempt, TransactResponse abortResponse) {}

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

  boolean isRunning() {
    return gateway.isRunning();
  }

  /** Runs attempts until one gets no {@code retry}. {@code finisher} ends those that write. */
  void runTransaction(
      Request<RecordedTransaction> request, Function<RecordedTransaction, CommitResult> finisher) {
    try (Call call = startCall(request, session.createId(), TransactionOptions.newBuilder())) {
      runAttempts(call, request, finisher);
    }
  }

  @Override
  public Result callWithKey(
      Request<RecordedTransaction> request, long requestId, String keyName, byte[] content) {
    IdempotencyKey.Builder key =
        IdempotencyKey.newBuilder()
            .setScope(SCOPE)
            .setName(keyName)
            .setRequest(ByteString.copyFrom(content));
    List<AttemptResult> results;
    try (Call call =
        startCall(request, requestId, TransactionOptions.newBuilder().setIdempotencyKey(key))) {
      results = runAttempts(call, request, RecordedTransaction::commit);
    }
    Attempt attempt = results.getLast().attempt();
    TransactResponse abortResponse = results.getLast().abortResponse();
    Event.Response response = null;
    if (abortResponse.hasCommitted()) {
      Committed replay = abortResponse.getCommitted();
      long attemptId = Long.parseLong(replay.getResult().toStringUtf8());
      response = new Event.Response(requestId, attemptId, replay.getVersion(), true);
    } else if (attempt.status() == Status.COMMITTED) {
      response = new Event.Response(requestId, attempt.id(), attempt.version(), false);
    }
    return new Result(
        response,
        results.stream().anyMatch(result -> !result.attempt().reads().isEmpty()),
        abortResponse.getError().getCode() == Code.IDEMPOTENCY_MISMATCH,
        abortResponse.hasRolledBack() || abortResponse.getError().getSettled());
  }

  /** Half of the snapshots have no token. Such a one has no session, and is fresh on every key. */
  void runSnapshot(Request<RecordedView> request) {
    long requestId = session.createId();
    boolean hasToken = request.tokenSource() != null || requestId % 2 == 0;
    try (Call call =
        startCall(
            request, requestId, TransactionOptions.newBuilder().setSnapshot(true), hasToken)) {
      RecordedView view =
          new RecordedView(session, call.invocation(), call.stream(), call.beginNanos());
      Status status = Status.NO_WRITES;
      try {
        request.body().accept(view);
      } catch (GatewayStream.AttemptAbortedException abort) {
        status = Status.ABORTED;
        if (abort.response.hasRetry()) {
          view.recordAnomaly(ViolationKind.SNAPSHOT_ABORTED, abort.response.getRetry().getReason());
        } else if (abort.response.getError().getCode() == Code.SNAPSHOT_TOO_OLD) {
          view.recordAnomaly(
              ViolationKind.SNAPSHOT_EXPIRED, abort.response.getError().getMessage());
        }
      }
      Attempt.Snapshot snapshot = new Attempt.Snapshot(Read.NO_VERSION, false);
      Attempt attempt = view.createAttempt(status, 0, snapshot, null);
      session.recordAttempt(
          hasToken ? attempt : attempt.withSession((int) -(requestId % Session.IDS_PER_SESSION)));
    }
  }

  private Call startCall(
      Request<RecordedTransaction> request, long requestId, TransactionOptions.Builder options) {
    return startCall(request, requestId, options, /* hasToken= */ true);
  }

  private <T extends RecordedView> Call startCall(
      Request<T> request, long requestId, TransactionOptions.Builder options, boolean hasToken) {
    Session.Invocation invocation =
        session.createInvocation(
            new Request<>(
                Attempt.GATEWAY_PREFIX + request.workload(),
                request.timeout().plus(TIMEOUT_SLACK),
                request.tokenSource(),
                request.body()),
            requestId);
    long beginNanos = recorder.getNanos();
    Session tokenSource = request.tokenSource();
    if (tokenSource != null) {
      raiseToken(tokenSource.getDatabase().getSessionToken().toString());
    }
    options
        .setTimeoutMs((int) request.timeout().toMillis())
        .setSessionToken(hasToken ? sessionToken.get() : "");
    return new Call(
        invocation,
        beginNanos,
        new GatewayStream(
            createStub(invocation.timeout()).transact(), options.build(), this::raiseToken));
  }

  private List<AttemptResult> runAttempts(
      Call call,
      Request<RecordedTransaction> request,
      Function<RecordedTransaction, CommitResult> finisher) {
    List<AttemptResult> results = new ArrayList<>();
    do {
      results.add(runAttempt(call, request, finisher));
    } while (results.getLast().abortResponse().hasRetry());
    return results;
  }

  private AttemptResult runAttempt(
      Call call,
      Request<RecordedTransaction> request,
      Function<RecordedTransaction, CommitResult> finisher) {
    RecordedTransaction transaction =
        new RecordedTransaction(session, call.invocation(), call.stream(), call.beginNanos());
    call.stream().setCommitResult(Long.toString(transaction.getId()));
    try {
      runBody(transaction, request);
      CommitResult result =
          transaction.writes.isEmpty() ? new CommitResult.NoWrites() : finisher.apply(transaction);
      Attempt attempt = session.recordAttempt(transaction.createAttempt(result));
      if (attempt.status() == Status.UNKNOWN && attempt.transactionId() != null) {
        queryOutcome(attempt.id(), attempt.transactionId());
      }
      return new AttemptResult(attempt, TransactResponse.getDefaultInstance());
    } catch (GatewayStream.AttemptAbortedException abort) {
      return new AttemptResult(
          session.recordAttempt(transaction.createAttempt(Status.ABORTED, 0)), abort.response);
    } catch (CounterException rejection) {
      return new AttemptResult(
          session.recordAttempt(transaction.createAttempt(rejection.getResult())),
          TransactResponse.getDefaultInstance());
    }
  }

  private static void runBody(
      RecordedTransaction transaction, Request<RecordedTransaction> request) {
    try {
      transaction.runBody(request);
    } catch (RollbackException rollback) {
      transaction.rollback();
      throw new GatewayStream.AttemptAbortedException(
          TransactResponse.newBuilder().setRolledBack(Rollback.getDefaultInstance()).build());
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
