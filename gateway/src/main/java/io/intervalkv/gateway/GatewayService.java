package io.intervalkv.gateway;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.intervalkv.gateway.health.HealthGrpc;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.transport.netty.ServiceProbe;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Passes each call from gRPC's threads to the loop of one session, unless it is refused. */
final class GatewayService implements BindableService {
  private interface CallFactory<T> {
    GatewayCall createCall(
        SessionLoop session,
        CallBudget.Account account,
        CallTimer timer,
        ServerCallStreamObserver<T> observer);
  }

  private static final Status OVERSIZED_REQUEST =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "the request exceeds the limit of " + GatewaySettings.MAX_MESSAGE_BYTES + " bytes");

  private final List<SessionLoop> sessions;

  /** Has the element for the loop of each of the {@link #sessions}. */
  private final List<CallerSessions> callerSessions;

  private final Supplier<EventExecutor> currentThreadGetter;

  GatewayService(
      List<SessionLoop> sessions,
      List<CallerSessions> callerSessions,
      Supplier<EventExecutor> currentThreadGetter) {
    this.currentThreadGetter = currentThreadGetter;
    this.callerSessions = List.copyOf(callerSessions);
    this.sessions = List.copyOf(sessions);
  }

  @Override
  public ServerServiceDefinition bindService() {
    return ServerServiceDefinition.builder(GatewayGrpc.SERVICE_NAME)
        .addMethod(defineMethod(GatewayGrpc.getTransactMethod(), TransactionStream::new))
        .addMethod(defineMethod(GatewayGrpc.getGetOutcomeMethod(), OutcomeCall::new))
        .addMethod(defineMethod(GatewayGrpc.getReadChangesMethod(), ReadChangesCall::new))
        .build();
  }

  ServerServiceDefinition bindHealthService(ServiceProbe probe) {
    return ServerServiceDefinition.builder(HealthGrpc.SERVICE_NAME)
        .addMethod(
            defineMethod(
                HealthGrpc.getCheckMethod(),
                (session, account, timer, observer) ->
                    new HealthCall(probe, session, account, timer, observer)))
        .build();
  }

  private <T> ServerMethodDefinition<EncodedRequest, T> defineMethod(
      MethodDescriptor<?, T> method, CallFactory<T> factory) {
    return ServerMethodDefinition.create(
        method.toBuilder(EncodedRequest.MARSHALLER, method.getResponseMarshaller()).build(),
        ServerCalls.asyncBidiStreamingCall(
            responses -> startCall((ServerCallStreamObserver<T>) responses, method, factory)));
  }

  private <T> StreamObserver<EncodedRequest> startCall(
      ServerCallStreamObserver<T> observer, MethodDescriptor<?, T> method, CallFactory<T> factory) {
    int loopIndex = ThreadLocalRandom.current().nextInt(sessions.size());
    SessionLoop session = sessions.get(loopIndex);
    CallBudget.Account account = CallBudget.getCurrentAccount();
    String callerName = CallerAuthenticator.CALLER_NAME_KEY.get();
    SessionLoop openSession =
        callerName == null ? session : callerSessions.get(loopIndex).findOpenSession(callerName);
    if (openSession != null && method.equals(GatewayGrpc.getTransactMethod())) {
      openSession.refuseExcessCall(account);
    }
    if (account.isRefused()) {
      // The session's loop is the bottleneck of an overload, so a refusal must not use it.
      EventExecutor thread = currentThreadGetter.get();
      GatewayCall call = factory.createCall(session, account, createTimer(thread), observer);
      return forwardEvents(call, thread, account, observer);
    }
    CallTimer timer = new CallTimer(session.loop()::schedule);
    GatewayCall call =
        callerName == null
            ? factory.createCall(session, account, timer, observer)
            : new CallerCall(
                () -> callerSessions.get(loopIndex).getSession(callerName),
                callerSession -> factory.createCall(callerSession, account, timer, observer),
                account,
                observer);
    return forwardEvents(call, session.loop()::execute, account, observer);
  }

  private static CallTimer createTimer(EventExecutor thread) {
    return new CallTimer(
        (delayNanos, task) -> {
          Future<?> expiry = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
          return () -> expiry.cancel(/* mayInterruptIfRunning= */ false);
        });
  }

  private static StreamObserver<EncodedRequest> forwardEvents(
      GatewayCall call,
      Executor loop,
      CallBudget.Account account,
      ServerCallStreamObserver<?> observer) {
    observer.setOnCancelHandler(() -> loop.execute(call::handleStreamEnd));
    observer.setOnCloseHandler(() -> loop.execute(call::handleStreamEnd));
    observer.setOnReadyHandler(
        () -> loop.execute(() -> account.runWithReference(call::handleReadiness)));
    loop.execute(call::start);
    account.setRefusalHandler(refusal -> loop.execute(() -> call.failCall(refusal)));
    account.setOversizeHandler(
        () -> loop.execute(() -> call.closeWithoutAnswer(OVERSIZED_REQUEST)));
    return new StreamObserver<>() {
      @Override
      public void onNext(EncodedRequest request) {
        loop.execute(() -> account.runWithReference(() -> call.handleRequest(request)));
      }

      @Override
      public void onError(Throwable failure) {
        loop.execute(call::handleStreamEnd);
      }

      @Override
      public void onCompleted() {
        loop.execute(call::handleInputEnd);
      }
    };
  }
}
