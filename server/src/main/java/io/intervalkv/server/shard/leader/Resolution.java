package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One round of the recovery of a voted attempt: collects the other participants' states, applies
 * the decision function, and distributes the result. It never aborts on a timeout.
 */
final class Resolution {
  /** The pause after a participant has answered without a vote, as it does during an upload. */
  private static final long UNVOTED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ShardRequester requester;
  private final ParticipantRequester participantRequester;
  private final ScopedEventLoop term;
  private final int shardId;
  private final DecisionRecorder decisions;
  private final ShardAttempt attempt;
  private final Accept accept;
  private final DecisionFunction decisionFunction;
  private final Runnable endCallback;
  private int pendingCount;
  private boolean hasDecision;

  /**
   * @param endCallback runs once each participant has answered or timed out, or was skipped for
   *     lack of a request slot
   */
  Resolution(
      ShardRequester requester,
      ParticipantRequester participantRequester,
      ScopedEventLoop term,
      int shardId,
      DecisionRecorder decisions,
      ShardAttempt attempt,
      Runnable endCallback) {
    this.requester = requester;
    this.participantRequester = participantRequester;
    this.term = term;
    this.shardId = shardId;
    this.decisions = decisions;
    this.attempt = attempt;
    this.accept = attempt.getAccept();
    this.endCallback = endCallback;
    this.decisionFunction =
        new DecisionFunction(accept.participants().length, accept.deferredReads());
  }

  void startRound() {
    // This shard's own vote counts only once it is committed and verified, like every other.
    attempt
        .getBatch()
        .runAfterApplied(
            () -> {
              if (decisions.verifyVote(attempt)) {
                collectStates(/* areDeferred= */ false);
              } else {
                endCallback.run();
              }
            });
  }

  /** Replaces the round by one request, which adopts the decision of the home shard's resolver. */
  void queryHomeShard(int homeShardId) {
    if (!participantRequester.hasRequestSlot(homeShardId, /* isPartialRound= */ true)) {
      endCallback.run();
      return;
    }
    participantRequester.sendRequest(
        homeShardId,
        new Request.Resolve(accept.id()),
        reply -> {
          if (reply instanceof Reply.StateReply(Decision decision)
              && !term.isClosed()
              && attempt.isVoted()) {
            decisions.logDecision(attempt, decision, DecisionRecorder.Source.RESOLVER);
          }
          endCallback.run();
        });
  }

  /** A request makes a participant without a vote reject, so deferred ones are asked last. */
  private void collectStates(boolean areDeferred) {
    pendingCount++;
    int[] participants = accept.participants();
    boolean isPartialRound = !participantRequester.hasRequestSlots(participants);
    for (int index = 0; index < participants.length; index++) {
      if (decisionFunction.isDeferred(index) != areDeferred) {
        continue;
      }
      int participantIndex = index;
      pendingCount++;
      if (participants[index] == shardId) {
        finishParticipant(index, accept.vote());
      } else if (participantRequester.hasRequestSlot(participants[index], isPartialRound)) {
        participantRequester.sendRequest(
            participants[index],
            new Request.Resolve(accept.id()),
            reply ->
                finishParticipant(
                    participantIndex,
                    reply instanceof Reply.StateReply answer ? answer.state() : null));
      } else {
        finishParticipant(index, null);
      }
    }
    finishStep();
  }

  private void finishParticipant(int participantIndex, @Nullable ParticipantState state) {
    if (term.isClosed()) {
      // A decision would resume waiting reads, whose store may be receiving a snapshot by now.
      return;
    }
    if (state instanceof ParticipantState.Forgotten) {
      attempt.postponeNextRound(term.getMonotonicNanos() + UNVOTED_PAUSE_NANOS);
    }
    Decision decision =
        state == null || hasDecision ? null : decisionFunction.addState(participantIndex, state);
    if (decision != null) {
      hasDecision = true;
      distributeDecision(decision);
    } else if (state != null
        && !decisionFunction.isDeferred(participantIndex)
        && decisionFunction.needsDeferredVotes()) {
      collectStates(/* areDeferred= */ true);
    }
    finishStep();
  }

  private void finishStep() {
    if (--pendingCount == 0) {
      endCallback.run();
    }
  }

  private void distributeDecision(Decision decision) {
    if (attempt.isVoted()) {
      decisions.logDecision(attempt, decision, DecisionRecorder.Source.RESOLVER);
    }
    Request request = new Request.Decide(accept.id(), decision, /* isFromResolver= */ true);
    for (int participantId : accept.participants()) {
      if (participantId != shardId) {
        requester.sendOneWay(participantId, request);
      }
    }
  }
}
