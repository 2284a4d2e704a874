package io.intervalkv.gateway;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.Fence;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.Rollback;
import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Transact} call. The remote caller is the body of {@link Database#runTransactionAsync},
 * so its retries get the client's backoff, age and intents. See {@link GatewayCall} for its thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both results.
final class TransactionStream implements GatewayCall {
  private enum State {
    /** Waits for the first request, which has the options. */
    NEW,
    /** Waits for a request. */
    IDLE,
    /** Waits for a read, or for the client to begin an attempt. */
    BUSY,
    /** The attempt may commit, so no error may claim that nothing was written. */
    COMMITTING,
    /** The last response waits until no earlier stream with the idempotency key can commit. */
    FENCING,
    CLOSED
  }

  /** How long a refused stream waits for its first request, which may have an idempotency key. */
  private static final Duration REFUSED_REQUEST_TIMEOUT = Duration.ofSeconds(1);

  /** For an attempt whose abort only the client's outcome query has found. */
  private static final CommitResult.Aborted RESOLVED_ABORT =
      new CommitResult.Aborted(
          AbortReason.UNSPECIFIED, null, "an outcome query found that the attempt has aborted");

  private static final CommitResult.Aborted FENCE_ABORT =
      new CommitResult.Aborted(
          AbortReason.STALE_READ,
          null,
          "a call with this idempotency key has failed, possibly after this request was sent");

  /** A repetition may reach any loop. A receipt names the key and the version of its fence. */
  private static final FenceAges FENCE_AGES = new FenceAges();

  private final Database database;
  private final CallBudget.Account account;
  private final CallTimer timer;
  private final AttemptMemory memory;
  private final StallTracker stalls;
  private final ServerCallStreamObserver<TransactResponse> observer;
  private final ArrayDeque<EncodedRequest> requests = new ArrayDeque<>();
  private State state = State.NEW;
  private boolean isInputClosed;
  private boolean isProcessing;
  private boolean hasIdempotencyKey;
  private boolean hasExecutedRequest;
  private boolean mayPrecedeFence;
  private String fenceReceipt = "";
  private long fenceVersion;
  private @Nullable IdempotencyKey idempotencyKey;
  private boolean isRetryUnanswered;
  private @Nullable SessionToken callerToken;
  private int retryCount;
  private TransactResponse.@Nullable Builder responseAfterFence;

  // The present attempt. `view` is a Transaction, unless this is a snapshot transaction.
  private @Nullable ReadView view;
  private CompletableFuture<byte[]> bodyResult = new CompletableFuture<>();
  private CommitResult.Aborted abort = RESOLVED_ABORT;
  private String transactionId = "";

  TransactionStream(
      SessionLoop session,
      CallBudget.Account account,
      CallTimer timer,
      ServerCallStreamObserver<TransactResponse> observer) {
    this.database = session.database();
    this.account = account;
    this.timer = timer;
    this.memory = new AttemptMemory(account);
    this.stalls = new StallTracker(session, account);
    this.observer = observer;
  }

  @Override
  public void start() {
    timer.setCallTimeout(Requests.DEFAULT_TIMEOUT);
    startTimer(Requests.DEFAULT_TIMEOUT, "before the first request");
  }

  @Override
  public void handleRequest(EncodedRequest request) {
    if (isEnding()) {
      return;
    }
    requests.add(request);
    if (state == State.NEW) {
      try {
        account.checkAdmitted();
        beginTransaction(request.parseTransact().message().getOptions());
      } catch (RuntimeException exception) {
        sendRefusal(Requests.hasValidIdempotencyKey(request.extractOptions()), exception);
      }
    }
    processRequests();
  }

  /** There is no fence, so an earlier stream with the request's idempotency key may commit. */
  private void sendRefusal(boolean hasValidKey, RuntimeException failure) {
    if (!hasValidKey) {
      sendError(failure);
      return;
    }
    var error = Responses.encodeError(failure);
    reportFailure(
        createUnknownOutcome(
            "this stream wrote nothing, because it failed with %s: %s"
                .formatted(error.getCode().name(), error.getMessage())));
  }

  @Override
  public void handleInputEnd() {
    isInputClosed = true;
    if (state == State.NEW) {
      closeStream(null);
    }
    processRequests();
  }

  /** A commit that has begun continues, and its outcome stays queryable. */
  @Override
  public void handleStreamEnd() {
    closeStream(null);
    timer.cancelTimeout();
  }

  @Override
  public void failCall(Throwable failure) {
    if (state == State.COMMITTING) {
      sendError(
          new RequestException(
              Code.OUTCOME_UNKNOWN, "the stream failed during the commit: " + failure));
    } else if (state == State.NEW) {
      // The unread request may have an idempotency key, for which an error needs a fence.
      Status status = Status.UNAVAILABLE.withDescription(failure.getMessage());
      if (account.canAwaitRequest()) {
        timer.startTimeout(REFUSED_REQUEST_TIMEOUT, () -> closeWithoutAnswer(status));
      } else {
        closeWithoutAnswer(status);
      }
    } else {
      rollBackStream(TransactResponse.newBuilder().setError(Responses.encodeError(failure)));
    }
  }

  @Override
  public void closeWithoutAnswer(Status status) {
    endStream(() -> observer.onError(status.asRuntimeException()));
  }

  @Override
  public void handleReadiness() {
    processRequests();
  }

  /** Executes requests while the caller accepts responses, so that at most one is buffered. */
  private void processRequests() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    try {
      while (state == State.IDLE && !requests.isEmpty() && observer.isReady()) {
        executeRequest(requests.remove());
      }
      if (state == State.IDLE && requests.isEmpty() && isInputClosed) {
        if (isRetryUnanswered) {
          closeStream(null);
        } else {
          rollBackStream(null);
        }
      }
    } catch (RuntimeException exception) {
      failCall(exception);
    } finally {
      isProcessing = false;
    }
  }

  private void beginTransaction(io.intervalkv.gateway.v1.TransactionOptions message) {
    TransactionOptions options =
        Requests.decodeOptions(message).withReadSizeListener(memory::chargeReply);
    callerToken = options.sessionToken();
    Duration timeout = Objects.requireNonNull(options.timeout());
    timer.setCallTimeout(timeout);
    if (message.getSnapshot()) {
      view = database.beginSnapshotTransaction(options);
      startTimer(timeout, "before the snapshot was closed");
      state = State.IDLE;
      return;
    }
    idempotencyKey = options.idempotencyKey();
    if (idempotencyKey != null) {
      stalls.checkAccess(idempotencyKey.getRowKey());
    }
    timer.cancelTimeout(); // The client enforces the timeout from here on.
    state = State.BUSY;
    stalls.startWait();
    String tokenText = message.getSessionToken();
    CompletableFuture<TransactionResult<byte[]>> result =
        database.runTransactionForResultAsync(
            options,
            ResultCodec.BYTES,
            transaction ->
                idempotencyKey == null || view != null
                    ? beginAttempt(transaction)
                    : checkFence(transaction, idempotencyKey, tokenText)
                        .thenCompose(this::beginAttempt));
    hasIdempotencyKey = message.hasIdempotencyKey(); // Only a call that has started ends a fence.
    account.addReference();
    result.whenComplete(this::finishTransaction).whenComplete((_, _) -> account.releaseReference());
  }

  /**
   * The first request may have waited for any time, in the network or in a paused gateway. Its
   * caller may meanwhile have repeated it, and have been told that it cannot commit. So after a
   * fence, the caller gets a {@code retry}, and must answer it or repeat the request with its
   * token.
   */
  private CompletableFuture<Transaction> checkFence(
      Transaction transaction, IdempotencyKey key, String tokenText) {
    // The client has read the row, and runs the body only if that is absent or a fence.
    return transaction
        .getAllVersionedAsync(List.of(key.getRowKey()))
        .thenApply(
            rows -> {
              if (rows.getFirst().typedValue() != null) {
                String receipt = FenceReceipts.createReceipt(rows.getFirst());
                mayPrecedeFence = !tokenText.endsWith(receipt);
                fenceReceipt = mayPrecedeFence ? receipt : "";
                fenceVersion = rows.getFirst().writeVersion();
              }
              return transaction;
            });
  }

  private CompletionStage<byte[]> beginAttempt(Transaction transaction) {
    if (isEnding()) {
      return CompletableFuture.failedFuture(createEndException());
    }
    boolean isRetry = view != null;
    view = transaction;
    bodyResult = new CompletableFuture<>();
    transactionId = "";
    state = State.IDLE;
    stalls.endWait();
    if (isRetry) {
      sendRetry(abort);
      abort = RESOLVED_ABORT;
    }
    transaction.setResultListener(
        result -> {
          if (result instanceof CommitResult.Aborted aborted) {
            abort = aborted;
          }
        });
    processRequests();
    return bodyResult;
  }

  private void sendRetry(CommitResult.Aborted cause) {
    retryCount++;
    isRetryUnanswered = true;
    memory.releaseBytes();
    TransactResponse.Builder response =
        TransactResponse.newBuilder().setRetry(Responses.encodeAbort(cause));
    if (cause.equals(FENCE_ABORT)) {
      response.setFence(
          Fence.newBuilder()
              .setVersion(fenceVersion)
              .setKnownMs(FENCE_AGES.measureAgeMillis(fenceReceipt)));
    }
    sendResponse(response);
  }

  private void executeRequest(EncodedRequest encodedRequest) {
    account.checkAdmitted();
    EncodedRequest.Parsed<TransactRequest> parsedRequest = encodedRequest.parseTransact();
    TransactRequest request = parsedRequest.message();
    if (hasExecutedRequest && request.hasOptions()) {
      throw new IllegalArgumentException("only the first request may have options");
    }
    hasExecutedRequest = true;
    if (request.getRetryCount() != retryCount) {
      RuntimeException failure =
          new IllegalArgumentException(
              "retry_count is %s, but the stream has had %d retry responses"
                  .formatted(Integer.toUnsignedString(request.getRetryCount()), retryCount));
      if (!isRetryUnanswered) {
        throw failure;
      }
      // The caller may have sent it before the retry. A fence would stop its repetition again.
      sendRefusal(hasIdempotencyKey, failure);
      return;
    }
    isRetryUnanswered = false;
    if (!(view instanceof Transaction)) {
      memory.releaseBytes();
    }
    memory.retainRequest(encodedRequest.bytes().size(), parsedRequest.fieldCount());
    if (mayPrecedeFence && retryCount == 0 && !request.hasRollback()) {
      sendRetry(FENCE_ABORT);
      return;
    }
    request
        .getWritesList()
        .forEach(write -> stalls.checkAccess(Requests.applyWrite(write, getWriter("writes"))));
    switch (request.getOperationCase()) {
      case READ -> awaitRows(readKeys(request.getRead()));
      case SCAN -> awaitRows(scanRange(Requests.decodeScan(request.getScan())));
      case COMMIT -> commitAttempt(request.getCommit().getResult().toByteArray());
      case ROLLBACK ->
          rollBackStream(
              TransactResponse.newBuilder().setRolledBack(Rollback.getDefaultInstance()));
      case OPERATION_NOT_SET -> {
        assignId();
        sendResponse(TransactResponse.newBuilder());
      }
    }
  }

  /** Reads each distinct key once, because the client copies the value for each occurrence. */
  private CompletableFuture<Rows> readKeys(Read read) {
    List<Key> updateKeys = Requests.decodeKeys(read.getUpdateKeysList());
    List<Key> plainKeys = Requests.decodeKeys(read.getKeysList());
    Set<Key> seenKeys = new HashSet<>();
    List<Key> distinctUpdateKeys = updateKeys.stream().filter(seenKeys::add).toList();
    List<Key> distinctPlainKeys = plainKeys.stream().filter(seenKeys::add).toList();
    seenKeys.forEach(stalls::checkAccess);
    return (updateKeys.isEmpty()
            ? Objects.requireNonNull(view).getAllVersionedAsync(distinctPlainKeys)
            : getWriter("update_keys")
                .getAllVersionedForUpdateAsync(distinctUpdateKeys, distinctPlainKeys))
        .thenApply(
            values ->
                Responses.encodeValues(
                    Stream.concat(updateKeys.stream(), plainKeys.stream()), values));
  }

  private CompletableFuture<Rows> scanRange(ScanQuery query) {
    stalls.checkAccess(query.range().partition());
    return Objects.requireNonNull(view).scanAsync(query).thenApply(Responses::encodePage);
  }

  private void awaitRows(CompletableFuture<Rows> rows) {
    state = State.BUSY;
    stalls.startWait();
    // The read of a snapshot continues after the end of its stream.
    account.addReference();
    rows.thenAccept(this::sendRows)
        .exceptionally(
            failure -> {
              if (view instanceof Transaction) {
                bodyResult.completeExceptionally(failure); // The client decides on a retry.
              } else {
                failCall(failure);
              }
              return null;
            })
        .whenComplete((_, _) -> account.releaseReference());
  }

  private void sendRows(Rows rows) {
    if (isEnding()) {
      return;
    }
    memory.chargeRows(rows);
    assignId();
    state = State.IDLE;
    stalls.endWait();
    sendResponse(TransactResponse.newBuilder().setRows(rows));
    processRequests();
  }

  private void commitAttempt(byte[] result) {
    if (result.length > 0 && !hasIdempotencyKey) {
      throw new IllegalArgumentException("commit.result requires options.idempotency_key");
    }
    if (view instanceof Transaction) {
      assignId();
      state = State.COMMITTING;
      stalls.startWait();
      bodyResult.complete(result);
    } else {
      closeStream(TransactResponse.newBuilder().setCommitted(Committed.getDefaultInstance()));
    }
  }

  private void finishTransaction(
      @Nullable TransactionResult<byte[]> result, @Nullable Throwable failure) {
    stalls.endWait();
    if (result != null) {
      if (result.isReplayed()) {
        transactionId = "";
      }
      closeStream(TransactResponse.newBuilder().setCommitted(Responses.encodeCommit(result)));
    } else {
      reportFailure(Responses.unwrapFailure(Objects.requireNonNull(failure)));
    }
  }

  private void reportFailure(Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown) {
      transactionId = unknown.getTransactionId().toString();
      sendError(failure);
    } else if (state == State.FENCING) {
      closeAfterFence(responseAfterFence);
    } else if (state == State.COMMITTING
        && Responses.encodeError(failure).getCode() == Code.FAILED
        && !isRefusalAfterAbort(failure)) {
      failCall(failure); // For example, an internal error says nothing about the commit.
    } else if (hasIdempotencyKey) {
      closeAfterFence(TransactResponse.newBuilder().setError(Responses.encodeError(failure)));
    } else {
      sendError(failure);
    }
  }

  /** Returns whether the last attempt has aborted, and the client has refused to retry it. */
  private boolean isRefusalAfterAbort(Throwable failure) {
    return !abort.equals(RESOLVED_ABORT) && failure.getClass() == DatabaseException.class;
  }

  private void closeAfterFence(TransactResponse.@Nullable Builder lastResponse) {
    if (lastResponse != null && lastResponse.hasError()) {
      lastResponse.setError(lastResponse.getError().toBuilder().setSettled(true));
    }
    if (lastResponse != null && idempotencyKey != null) {
      lastResponse.setFence(
          Fence.newBuilder()
              .setVersion(ToolAccess.getAccess(database).getPrecedingFenceVersion(idempotencyKey)));
    }
    closeStream(lastResponse);
  }

  /** Called after the first access, whose key then selects the id's home shard. */
  private void assignId() {
    if (transactionId.isEmpty() && view instanceof Transaction transaction) {
      transactionId = transaction.getId().toString();
    }
  }

  private Transaction getWriter(String fieldName) {
    if (view instanceof Transaction transaction) {
      return transaction;
    }
    throw new IllegalArgumentException("a snapshot transaction cannot have " + fieldName);
  }

  private void sendError(Throwable failure) {
    closeStream(TransactResponse.newBuilder().setError(Responses.encodeError(failure)));
  }

  private void sendResponse(TransactResponse.Builder response) {
    observer.onNext(
        response
            .setTransactionId(transactionId)
            .setSessionToken(selectSessionToken() + fenceReceipt)
            .build());
  }

  /** The session has not observed the caller's version unless this stream has read or committed. */
  private SessionToken selectSessionToken() {
    SessionToken token = database.getSessionToken();
    return callerToken != null
            && callerToken.clusterId() == token.clusterId()
            && callerToken.version() > token.version()
        ? callerToken
        : token;
  }

  private boolean isEnding() {
    return state == State.FENCING || state == State.CLOSED;
  }

  /** Ends a stream that is not committing, with an answer that claims that nothing is written. */
  private void rollBackStream(TransactResponse.@Nullable Builder lastResponse) {
    if (!hasIdempotencyKey) {
      closeStream(lastResponse);
    } else if (!isEnding()) {
      state = State.FENCING;
      responseAfterFence = lastResponse;
      requests.clear();
      failBody();
    }
  }

  private void failBody() {
    if (!bodyResult.isDone()) {
      bodyResult.completeExceptionally(createEndException());
    }
  }

  /**
   * A closed stream has claimed nothing, so its call must write no fence. That would stop the
   * repetition of a caller that has ended its input, and so cannot answer a {@code retry}.
   */
  private RuntimeException createEndException() {
    return hasIdempotencyKey && state == State.CLOSED
        ? createUnknownOutcome("the stream has ended")
        : RequestException.createEndedException();
  }

  private OutcomeUnknownException createUnknownOutcome(String detail) {
    return new OutcomeUnknownException(
        TransactionId.createPlaceholder(database.getSessionToken().clusterId()), detail);
  }

  private void closeStream(TransactResponse.@Nullable Builder lastResponse) {
    endStream(
        () -> {
          if (lastResponse != null) {
            sendResponse(lastResponse);
          }
          observer.onCompleted();
        });
  }

  /** Rolls back an attempt that has not begun to commit. */
  private void endStream(Runnable trailerSender) {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    timer.cancelTimeout();
    requests.clear();
    failBody();
    // After a malformed frame, gRPC has sent trailers. Others would fail the whole connection.
    if (!observer.isCancelled()) {
      trailerSender.run();
      timer.startDeliveryTimeout(account);
    }
  }

  private void startTimer(Duration timeout, String description) {
    timer.startTimeout(
        timeout,
        () ->
            failCall(
                new RequestException(
                    Code.UNAVAILABLE,
                    "the timeout of %d ms expired %s".formatted(timeout.toMillis(), description))));
  }
}
