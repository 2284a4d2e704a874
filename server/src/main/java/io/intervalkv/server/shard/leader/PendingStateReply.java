package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.statemachine.Responder;

/** A vote or a decision that is reported once its entry is committed. */
record PendingStateReply(
    DecisionRecorder decisions, ShardAttempt attempt, ParticipantState state, Responder responder)
    implements Runnable {
  @Override
  public void run() {
    if (state instanceof ParticipantState.Vote && !decisions.verifyVote(attempt)) {
      attempt
          .getBatch()
          .runAfterApplied(
              new PendingStateReply(
                  decisions, attempt, ParticipantState.Aborted.UNSPECIFIED, responder));
    } else {
      responder.sendReply(new Reply.StateReply(state));
    }
  }
}
