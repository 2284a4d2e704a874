package io.intervalkv.gateway;

import io.grpc.stub.ServerCallStreamObserver;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionId;
import io.intervalkv.gateway.v1.Committed;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import java.util.concurrent.CompletableFuture;

/** One {@code GetOutcome} call. */
final class OutcomeCall extends UnaryCall<GetOutcomeResponse> {
  OutcomeCall(
      SessionLoop session,
      CallBudget.Account account,
      CallTimer timer,
      ServerCallStreamObserver<GetOutcomeResponse> observer) {
    super(session, account, timer, observer);
  }

  @Override
  GetOutcomeResponse encodeFailure(Throwable failure) {
    return GetOutcomeResponse.newBuilder().setError(Responses.encodeError(failure)).build();
  }

  @Override
  CompletableFuture<GetOutcomeResponse> executeRequest(EncodedRequest request) {
    TransactionId id = TransactionId.parse(request.parseOutcomeQuery().getTransactionId());
    return session.database().getOutcomeAsync(id).thenApply(this::encodeOutcome);
  }

  private GetOutcomeResponse encodeOutcome(CommitResult outcome) {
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
    return response.setSessionToken(token.toString()).build();
  }
}
