package io.intervalkv.client.internal.commit;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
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
    Replies.requestReply(
        session,
        "the outcome query",
        shardId,
        new Request.GetOutcome(id.attemptId()),
        deadlineNanos,
        Reply.StateReply.class,
        reply -> {
          if (reply.state() instanceof ParticipantState.Committed committed) {
            session.versions.acknowledgeVersion(
                committed.version(),
                deadlineNanos,
                () -> decisionHandler.accept(committed),
                errorHandler);
          } else if (reply.state() instanceof Decision decision) {
            decisionHandler.accept(decision);
          } else if (reply.state() instanceof ParticipantState.Forgotten) {
            errorHandler.accept(new OutcomeExpiredException(id));
          } else {
            errorHandler.accept(
                Replies.createRefusalException("the outcome query", shardId, reply));
          }
        },
        errorHandler);
  }

  public static CommitResult convertDecision(Decision decision) {
    return decision instanceof ParticipantState.Aborted aborted
        ? new CommitResult.Aborted(aborted.reason(), aborted.key(), "")
        : new CommitResult.Committed(((ParticipantState.Committed) decision).version());
  }
}
