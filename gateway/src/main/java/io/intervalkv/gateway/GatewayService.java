package io.intervalkv.gateway;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Passes each call from gRPC's threads to the loop of one session. */
final class GatewayService implements BindableService {
  private interface CallFactory<T> {
    GatewayCall createCall(
        SessionLoop session, CallBudget.Account account, ServerCallStreamObserver<T> observer);
  }

  private static final Status OVERSIZED_REQUEST =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "the request exceeds the limit of " + GatewaySettings.MAX_MESSAGE_BYTES + " bytes");

  private final List<SessionLoop> sessions;

  GatewayService(List<SessionLoop> sessions) {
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

  private <T> ServerMethodDefinition<EncodedRequest, T> defineMethod(
      MethodDescriptor<?, T> method, CallFactory<T> factory) {
    return ServerMethodDefinition.create(
        method.toBuilder(EncodedRequest.MARSHALLER, method.getResponseMarshaller()).build(),
        ServerCalls.asyncBidiStreamingCall(
            responses -> startCall((ServerCallStreamObserver<T>) responses, factory)));
  }

  private <T> StreamObserver<EncodedRequest> startCall(
      ServerCallStreamObserver<T> observer, CallFactory<T> factory) {
    SessionLoop session = sessions.get(ThreadLocalRandom.current().nextInt(sessions.size()));
    EventLoop loop = session.loop();
    CallBudget.Account account = CallBudget.getCurrentAccount();
    GatewayCall call = factory.createCall(session, account, observer);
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
