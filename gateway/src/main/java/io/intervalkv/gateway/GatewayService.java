package io.intervalkv.gateway;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionId;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Passes each call from gRPC's threads to the loop of one session. */
final class GatewayService extends GatewayGrpc.GatewayImplBase {
  private final List<SessionLoop> sessions;

  GatewayService(List<SessionLoop> sessions) {
    this.sessions = List.copyOf(sessions);
  }

  @Override
  public StreamObserver<TransactRequest> transact(StreamObserver<TransactResponse> responses) {
    var observer = (ServerCallStreamObserver<TransactResponse>) responses;
    SessionLoop session = selectSession();
    EventLoop loop = session.loop();
    CallBudget.Account account = CallBudget.getCurrentAccount();
    TransactionStream stream = new TransactionStream(session, account, observer);
    observer.setOnCancelHandler(() -> loop.execute(stream::handleCancellation));
    observer.setOnReadyHandler(() -> loop.execute(stream::processRequests));
    loop.execute(stream::start);
    account.setRefusalHandler(refusal -> loop.execute(() -> stream.failStream(refusal)));
    return new StreamObserver<>() {
      @Override
      public void onNext(TransactRequest request) {
        loop.execute(() -> stream.handleRequest(request));
      }

      @Override
      public void onError(Throwable failure) {
        loop.execute(stream::handleCancellation);
      }

      @Override
      public void onCompleted() {
        loop.execute(stream::handleInputEnd);
      }
    };
  }

  @Override
  public void getOutcome(GetOutcomeRequest request, StreamObserver<GetOutcomeResponse> responses) {
    // With a handler, a response to a cancelled call is discarded instead of throwing.
    ((ServerCallStreamObserver<GetOutcomeResponse>) responses).setOnCancelHandler(() -> {});
    SessionLoop session = selectSession();
    CallBudget.Account account = CallBudget.getCurrentAccount();
    account.addReference();
    var _ =
        CompletableFuture.runAsync(account::checkAdmitted, session.loop()::execute)
            .thenCompose(
                _ ->
                    session
                        .database()
                        .getOutcomeAsync(TransactionId.parse(request.getTransactionId())))
            .thenApply(outcome -> encodeOutcome(outcome, session.database()))
            .exceptionally(
                failure ->
                    GetOutcomeResponse.newBuilder()
                        .setError(Responses.encodeError(failure))
                        .build())
            .thenAccept(
                response -> {
                  account.releaseReference();
                  responses.onNext(response);
                  responses.onCompleted();
                });
  }

  private static GetOutcomeResponse encodeOutcome(CommitResult outcome, Database database) {
    SessionToken token = database.getSessionToken();
    GetOutcomeResponse.Builder response = GetOutcomeResponse.newBuilder();
    switch (outcome) {
      case CommitResult.Committed committed -> {
        token = new SessionToken(token.clusterId(), Math.max(token.version(), committed.version()));
        response.setCommitted(Committed.newBuilder().setVersion(committed.version()));
      }
      case CommitResult.Aborted aborted -> response.setAborted(Responses.encodeAbort(aborted));
      default -> throw new IllegalStateException("an outcome query returned " + outcome);
    }
    return response.setSessionToken(token.toString()).build();
  }

  private SessionLoop selectSession() {
    return sessions.get(ThreadLocalRandom.current().nextInt(sessions.size()));
  }
}
