package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.concurrency.VoteLedger;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.time.TimeReading;

/**
 * Logs the end of an attempt, and reports it to the statistics and to the requests that wait for
 * it.
 */
final class DecisionRecorder {
  /** Who has derived a decision from the votes. */
  enum Source {
    CLIENT,
    /** The {@link VoteCollector}. The client usually derives it too. */
    COLLECTOR,
    RESOLVER
  }

  private final LoopContext loopContext;
  private final VoteLedger ledger;
  private final EffectiveRoundTrip roundTrip;
  private final LeaderDiagnostics diagnostics;

  DecisionRecorder(
      LoopContext loopContext,
      VoteLedger ledger,
      EffectiveRoundTrip roundTrip,
      LeaderDiagnostics diagnostics) {
    this.loopContext = loopContext;
    this.ledger = ledger;
    this.roundTrip = roundTrip;
    this.diagnostics = diagnostics;
  }

  void logRejection(ShardAttempt attempt, Aborted rejection, boolean isFromResolver) {
    diagnostics.recordRejection(attempt, rejection);
    ledger.logRejection(attempt, rejection, isFromResolver);
  }

  /**
   * Returns whether the vote of {@code attempt}, whose entry has committed, may be reported. The
   * acknowledgements of that entry have carried the followers' time. If that disproves the time of
   * the vote, the attempt could commit below an acknowledged one, so the first call withdraws it.
   */
  boolean verifyVote(ShardAttempt attempt) {
    TimeReading reading = attempt.pollUnverifiedReading();
    if (reading != null && attempt.isVoted() && loopContext.isTimeDisproved(reading)) {
      loopContext.countEvent("withdrawn_votes");
      diagnostics.recordDecision(attempt, false, diagnostics.getVoteAgeMicros(attempt));
      ledger.logWithdrawal(attempt, () -> attempt.notifyWaiters(Aborted.UNSPECIFIED));
    }
    return !attempt.isWithdrawn();
  }

  long getVoteAgeMicros(ShardAttempt attempt) {
    return diagnostics.getVoteAgeMicros(attempt);
  }

  /** Has no effect on a withdrawn attempt, whose abort is already in the log. */
  void logDecision(ShardAttempt attempt, Decision decision, Source source) {
    if (attempt.isWithdrawn()) {
      return;
    }
    long voteAgeMicros = diagnostics.getVoteAgeMicros(attempt);
    if (source == Source.CLIENT) {
      roundTrip.recordUndecidedMicros(voteAgeMicros);
    }
    diagnostics.recordDecision(attempt, decision instanceof Committed, voteAgeMicros);
    ledger.logDecision(attempt, decision, source == Source.RESOLVER);
    attempt.notifyWaiters(decision);
  }
}
