package io.intervalkv.gateway;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionId;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import java.util.concurrent.CompletableFuture;

/**
 * One {@code GetOutcome} call. It is not a unary handler of gRPC, which starts only after the
 * request has arrived, and so can neither refuse an oversized one nor limit the wait for it.
 */
final class OutcomeCall implements GatewayCall {
  private final SessionLoop session;
  private final CallBudget.Account account;
  private final CallTimer timer;
  private final ServerCallStreamObserver<GetOutcomeResponse> observer;

  private boolean hasRequest;
  private boolean isClosed;

  OutcomeCall(
      SessionLoop session,
      CallBudget.Account account,
      ServerCallStreamObserver<GetOutcomeResponse> observer) {
    this.session = session;
    this.account = account;
    this.timer = new CallTimer(session.loop());
    this.observer = observer;
  }

  @Override
  public void start() {
    timer.setCallTimeout(Requests.DEFAULT_TIMEOUT);
    timer.startTimeout(
        Requests.DEFAULT_TIMEOUT,
        () -> failCall(new RequestException(Code.UNAVAILABLE, "no request has arrived")));
  }

  @Override
  public void handleRequest(EncodedRequest request) {
    if (hasRequest || isClosed) {
      return;
    }
    hasRequest = true;
    timer.cancelTimeout();
    account.addReference();
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(this::queryOutcome)
            .thenAccept(outcome -> sendResponse(encodeOutcome(outcome)))
            .whenComplete(
                (_, failure) -> {
                  account.releaseReference();
                  if (failure != null) {
                    failCall(failure);
                  }
                });
  }

  @Override
  public void handleInputEnd() {
    if (!hasRequest) {
      failCall(new IllegalArgumentException("the call has no request"));
    }
  }

  @Override
  public void handleStreamEnd() {
    isClosed = true;
    timer.cancelTimeout();
  }

  @Override
  public void failCall(Throwable failure) {
    sendResponse(GetOutcomeResponse.newBuilder().setError(Responses.encodeError(failure)));
  }

  @Override
  public void closeWithoutAnswer(Status status) {
    if (!isClosed && !observer.isCancelled()) {
      observer.onError(status.asRuntimeException());
      timer.startDeliveryTimeout(account);
    }
    isClosed = true;
  }

  private CompletableFuture<CommitResult> queryOutcome(EncodedRequest request) {
    account.checkAdmitted();
    TransactionId id = TransactionId.parse(request.parseOutcomeQuery().getTransactionId());
    if (!id.isPlaceholder()) {
      session.outages().createCallShards(account).addPosition(id.attemptId().homePosition());
    }
    return session.database().getOutcomeAsync(id);
  }

  private GetOutcomeResponse.Builder encodeOutcome(CommitResult outcome) {
    SessionToken token = session.database().getSessionToken();
    GetOutcomeResponse.Builder response = GetOutcomeResponse.newBuilder();
    switch (outcome) {
      case CommitResult.Committed committed -> {
        token = new SessionToken(token.clusterId(), Math.max(token.version(), committed.version()));
        response.setCommitted(Committed.newBuilder().setVersion(committed.version()));
      }
      case CommitResult.Aborted aborted -> response.setAborted(Responses.encodeAbort(aborted));
      default -> throw new IllegalStateException("an outcome query returned " + outcome);
    }
    return response.setSessionToken(token.toString());
  }

  private void sendResponse(GetOutcomeResponse.Builder response) {
    if (!isClosed && !observer.isCancelled()) {
      observer.onNext(response.build());
      observer.onCompleted();
      timer.startDeliveryTimeout(account);
    }
    isClosed = true;
  }
}
