package io.intervalkv.gateway;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.client.AuthenticationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call that runs on the session of its caller, and keeps its events until that has connected. */
final class CallerCall implements GatewayCall {
  private final Supplier<CompletableFuture<SessionLoop>> sessionSource;
  private final Function<SessionLoop, GatewayCall> callFactory;
  private final CallBudget.Account account;
  private final ServerCallStreamObserver<?> observer;
  private final List<Consumer<GatewayCall>> earlyEvents = new ArrayList<>();
  private @Nullable GatewayCall call;
  private boolean hasEndedEarly;

  CallerCall(
      Supplier<CompletableFuture<SessionLoop>> sessionSource,
      Function<SessionLoop, GatewayCall> callFactory,
      CallBudget.Account account,
      ServerCallStreamObserver<?> observer) {
    this.account = account;
    this.sessionSource = sessionSource;
    this.callFactory = callFactory;
    this.observer = observer;
  }

  @Override
  public void start() {
    var _ = sessionSource.get().whenComplete(this::handleSession);
  }

  private void handleSession(@Nullable SessionLoop session, @Nullable Throwable failure) {
    if (session == null) {
      Status status =
          failure instanceof AuthenticationException && !Responses.isGatewayDenial(failure)
              ? Status.PERMISSION_DENIED
              : Status.UNAVAILABLE;
      closeWithoutAnswer(status.withDescription(Objects.requireNonNull(failure).getMessage()));
    } else if (!hasEndedEarly) {
      GatewayCall startedCall = callFactory.apply(session);
      call = startedCall;
      startedCall.start();
      account.runWithReference(() -> earlyEvents.forEach(event -> event.accept(startedCall)));
      earlyEvents.clear();
    }
  }

  @Override
  public void handleRequest(EncodedRequest request) {
    passEvent(target -> target.handleRequest(request));
  }

  @Override
  public void handleInputEnd() {
    passEvent(GatewayCall::handleInputEnd);
  }

  @Override
  public void handleReadiness() {
    if (call != null) {
      call.handleReadiness();
    }
  }

  @Override
  public void handleStreamEnd() {
    if (call != null) {
      call.handleStreamEnd();
    } else {
      hasEndedEarly = true;
      earlyEvents.clear();
    }
  }

  @Override
  public void failCall(Throwable failure) {
    if (call != null) {
      call.failCall(failure);
    } else {
      closeWithoutAnswer(Status.UNAVAILABLE.withDescription(failure.getMessage()));
    }
  }

  @Override
  public void closeWithoutAnswer(Status status) {
    if (call != null) {
      call.closeWithoutAnswer(status);
      return;
    }
    if (!hasEndedEarly && !observer.isCancelled()) {
      observer.onError(status.asRuntimeException());
    }
    handleStreamEnd();
  }

  private void passEvent(Consumer<GatewayCall> event) {
    if (call != null) {
      event.accept(call);
    } else if (!hasEndedEarly) {
      earlyEvents.add(event);
    }
  }
}
