package io.intervalkv.gateway;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.gateway.v1.Error.Code;
import java.util.concurrent.CompletableFuture;

/**
 * A call with one request and one response. It is not a unary handler of gRPC, which starts only
 * after the request has arrived, and so can neither refuse an oversized one nor limit the wait for
 * it.
 */
abstract class UnaryCall<R> implements GatewayCall {
  final SessionLoop session;
  final CallBudget.Account account;
  private final CallTimer timer;
  private final ServerCallStreamObserver<R> observer;

  private boolean hasRequest;
  private boolean isClosed;

  UnaryCall(
      SessionLoop session,
      CallBudget.Account account,
      CallTimer timer,
      ServerCallStreamObserver<R> observer) {
    this.session = session;
    this.account = account;
    this.timer = timer;
    this.observer = observer;
  }

  /** Executes the request of an admitted call. It may throw instead of returning a failure. */
  abstract CompletableFuture<R> executeRequest(EncodedRequest request);

  abstract R encodeFailure(Throwable failure);

  @Override
  public final void start() {
    timer.setCallTimeout(Requests.DEFAULT_TIMEOUT);
    timer.startTimeout(
        Requests.DEFAULT_TIMEOUT,
        () -> failCall(new RequestException(Code.UNAVAILABLE, "no request has arrived")));
  }

  @Override
  public final void handleRequest(EncodedRequest request) {
    if (hasRequest || isClosed) {
      return;
    }
    hasRequest = true;
    timer.cancelTimeout();
    account.addReference();
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(this::startRequest)
            .thenAccept(this::sendResponse)
            .whenComplete(
                (_, failure) -> {
                  account.releaseReference();
                  if (failure != null) {
                    failCall(failure);
                  }
                });
  }

  @Override
  public final void handleInputEnd() {
    if (!hasRequest) {
      failCall(new IllegalArgumentException("the call has no request"));
    }
  }

  @Override
  public final void handleStreamEnd() {
    isClosed = true;
    timer.cancelTimeout();
  }

  @Override
  public final void failCall(Throwable failure) {
    sendResponse(encodeFailure(failure));
  }

  @Override
  public final void closeWithoutAnswer(Status status) {
    if (!isClosed && !observer.isCancelled()) {
      observer.onError(status.asRuntimeException());
      timer.startDeliveryTimeout(account);
    }
    isClosed = true;
  }

  private CompletableFuture<R> startRequest(EncodedRequest request) {
    account.checkAdmitted();
    return executeRequest(request);
  }

  private void sendResponse(R response) {
    if (!isClosed && !observer.isCancelled()) {
      observer.onNext(response);
      observer.onCompleted();
      timer.startDeliveryTimeout(account);
    }
    isClosed = true;
  }
}
