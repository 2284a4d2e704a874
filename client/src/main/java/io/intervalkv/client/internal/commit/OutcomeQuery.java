package io.intervalkv.client.internal.commit;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.function.Consumer;

/** Asks an attempt's home shard for its final outcome. */
public final class OutcomeQuery {
  private OutcomeQuery() {}

  /** Calls one of the handlers once. A commit raises the session version before that. */
  public static void sendQuery(
      Session session,
      TransactionId id,
      long deadlineNanos,
      Consumer<Decision> decisionHandler,
      Consumer<RuntimeException> errorHandler) {
    int shardId = session.findShardId(id.attemptId().homePosition());
    ShardRequester.ReplyHandler handler =
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            ParticipantState state =
                reply instanceof Reply.StateReply stateReply ? stateReply.state() : null;
            if (state instanceof Decision decision) {
              if (decision instanceof ParticipantState.Committed committed) {
                session.versions.acknowledgeVersion(
                    committed.version(), () -> decisionHandler.accept(decision), errorHandler);
              } else {
                decisionHandler.accept(decision);
              }
            } else if (state instanceof ParticipantState.Forgotten) {
              errorHandler.accept(new OutcomeExpiredException(id));
            } else {
              errorHandler.accept(
                  Replies.createRefusalException("the outcome query", shardId, reply));
            }
          }

          @Override
          public void handleTimeout(String lastError) {
            errorHandler.accept(
                session.createTimeoutException("the outcome query", shardId, lastError));
          }
        };
    ClockLagRetry.sendRequest(
        session, shardId, new Request.GetOutcome(id.attemptId()), deadlineNanos, handler);
  }

  public static CommitResult convertDecision(Decision decision) {
    return decision instanceof ParticipantState.Aborted aborted
        ? new CommitResult.Aborted(aborted.reason(), aborted.key(), "")
        : new CommitResult.Committed(((ParticipantState.Committed) decision).version());
  }
}
