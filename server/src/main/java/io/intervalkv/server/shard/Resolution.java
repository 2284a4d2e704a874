package io.intervalkv.server.shard;

import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One round of the recovery of a voted attempt: collects the other participants' states, applies
 * the decision function, and distributes the result. It never aborts on a timeout.
 */
final class Resolution {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeaderContext context;
  private final Attempt attempt;
  private final Accept accept;
  private final DecisionFunction decisionFunction;
  private final Runnable endCallback;
  private int pendingCount;
  private boolean hasDecision;

  /**
   * @param endCallback runs once each participant has answered or timed out
   */
  Resolution(LeaderContext context, Attempt attempt, Runnable endCallback) {
    this.context = context;
    this.attempt = attempt;
    this.accept = attempt.getAccept();
    this.endCallback = endCallback;
    this.pendingCount = accept.participants().length;
    this.decisionFunction = new DecisionFunction(pendingCount);
  }

  void start() {
    // This shard's own vote counts only once it is committed, like every other.
    attempt.getBatch().runAfterApplied(this::collectStates);
  }

  private void collectStates() {
    long deadlineNanos = context.eventLoop.getMonotonicNanos() + TIMEOUT_NANOS;
    int[] participants = accept.participants();
    for (int index = 0; index < participants.length; index++) {
      int participantIndex = index;
      if (participants[index] == context.shard.shardId()) {
        finishParticipant(index, accept.vote());
        continue;
      }
      ShardRequester.ReplyHandler handler =
          new ShardRequester.ReplyHandler() {
            @Override
            public void handleReply(Reply reply) {
              finishParticipant(
                  participantIndex,
                  reply instanceof Reply.StateReply answer ? answer.state() : null);
            }

            @Override
            public void handleTimeout(String lastError) {
              finishParticipant(participantIndex, null);
            }
          };
      context
          .loop
          .getRequester()
          .sendRequest(
              participants[index], new Request.Resolve(accept.id()), deadlineNanos, handler);
    }
  }

  private void finishParticipant(int participantIndex, @Nullable ParticipantState state) {
    if (context.isStopped()) {
      // A decision would resume waiting reads, whose store may be receiving a snapshot by now.
      return;
    }
    Decision decision =
        state == null || hasDecision ? null : decisionFunction.addState(participantIndex, state);
    if (decision != null) {
      hasDecision = true;
      distributeDecision(decision);
    }
    if (--pendingCount == 0) {
      endCallback.run();
    }
  }

  private void distributeDecision(Decision decision) {
    if (attempt.isVoted()) {
      context.ledger.logDecision(attempt, decision, /* isFromResolver= */ true);
    }
    Request request = new Request.Decide(accept.id(), decision, /* isFromResolver= */ true);
    for (int shardId : accept.participants()) {
      if (shardId != context.shard.shardId()) {
        context.loop.getRequester().sendOneWay(shardId, request);
      }
    }
  }
}
