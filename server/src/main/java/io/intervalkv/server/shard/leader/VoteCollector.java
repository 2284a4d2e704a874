package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.KeyHolder;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Derives the late decision of a blocking vote from the other participants' votes, so that a
 * stalled client does not stall its keys. Unlike a {@link Resolution}, it makes no participant
 * reject and informs none, so it cannot change the outcome, and may fail silently. See
 * journal/contended-handover.md.
 */
final class VoteCollector {
  /** Below this, a late decision delays no transaction by enough to justify the packets. */
  private static final long MIN_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * Slow clients make many decisions late at once. Without this limit, their collections add up to
   * half to a leader's packets, which makes further decisions late. See journal/time-budget.md.
   */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ShardContext context;
  private final ScopedEventLoop term;
  private final int shardId;
  private final DecisionRecorder decisions;
  private final EffectiveRoundTrip roundTrip;
  private final ParticipantRequester requester;
  private long nextCollectionNanos = Long.MIN_VALUE;

  VoteCollector(
      ShardContext context,
      ScopedEventLoop term,
      int shardId,
      DecisionRecorder decisions,
      EffectiveRoundTrip roundTrip,
      ParticipantRequester requester) {
    this.context = context;
    this.term = term;
    this.shardId = shardId;
    this.decisions = decisions;
    this.roundTrip = roundTrip;
    this.requester = requester;
  }

  /**
   * Collects the votes of {@code holder} at most once, if it stays undecided for 1.5 times the
   * mean.
   */
  void collectVotesIfLate(KeyHolder holder) {
    if (context.getClusterMap().getFormat().activeVersion() < FormatRange.VERSION_7
        || !(holder instanceof ShardAttempt attempt)
        || !attempt.tryScheduleCollection()) {
      return;
    }
    long lateNanos = Math.max(MIN_LATE_NANOS, roundTrip.getMeanUndecidedNanos() * 3 / 2);
    long ageNanos = TimeUnit.MICROSECONDS.toNanos(decisions.getVoteAgeMicros(attempt));
    // Until its vote has committed, this leader may be deposed, and a successor's vote may count.
    term.schedule(
        Math.clamp(lateNanos - ageNanos, 0, lateNanos),
        () -> attempt.getBatch().runAfterApplied(() -> collectVotes(attempt)));
  }

  /** Leaves a second round of votes to the client and to recovery. */
  private void collectVotes(ShardAttempt attempt) {
    if (!attempt.isVoted()
        || attempt.getParticipants().length > RecoveryService.MAX_FAN_OUT_COUNT
        || !decisions.verifyVote(attempt)
        || !requester.hasSpareRequestSlots(attempt.getParticipants())) {
      return;
    }
    Accept accept = attempt.getAccept();
    int[] participants = accept.participants();
    DecisionFunction function = new DecisionFunction(participants.length, accept.deferredReads());
    int ownIndex = Arrays.binarySearch(participants, shardId);
    long nowNanos = term.getMonotonicNanos();
    if (function.isDeferred(ownIndex) || nowNanos < nextCollectionNanos) {
      return;
    }
    nextCollectionNanos = nowNanos + MIN_INTERVAL_NANOS;
    context.countEvent("vote_collections");
    for (int index = 0; index < participants.length; index++) {
      int participantIndex = index;
      if (index != ownIndex && !function.isDeferred(index)) {
        requester.sendRequest(
            participants[index],
            new Request.GetVote(accept.id()),
            reply -> {
              if (reply instanceof Reply.StateReply(ParticipantState state)) {
                logDecision(attempt, function.addState(participantIndex, state));
              }
            });
      }
    }
    logDecision(attempt, function.addState(ownIndex, accept.vote()));
  }

  private void logDecision(ShardAttempt attempt, @Nullable Decision decision) {
    if (decision != null && !term.isClosed() && attempt.isVoted()) {
      context.countEvent("collected_decisions");
      decisions.logDecision(attempt, decision, DecisionRecorder.Source.COLLECTOR);
    }
  }
}
