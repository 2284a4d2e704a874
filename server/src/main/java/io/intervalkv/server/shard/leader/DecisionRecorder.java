package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.concurrency.VoteLedger;

/**
 * Logs the end of an attempt, and reports it to the statistics and to the requests that wait for
 * it.
 */
final class DecisionRecorder {
  private final VoteLedger ledger;
  private final EffectiveRoundTrip roundTrip;
  private final LeaderDiagnostics diagnostics;

  DecisionRecorder(VoteLedger ledger, EffectiveRoundTrip roundTrip, LeaderDiagnostics diagnostics) {
    this.ledger = ledger;
    this.roundTrip = roundTrip;
    this.diagnostics = diagnostics;
  }

  void logRejection(ShardAttempt attempt, Aborted rejection, boolean isFromResolver) {
    diagnostics.recordRejection(attempt, rejection);
    ledger.logRejection(attempt, rejection, isFromResolver);
  }

  void logDecision(ShardAttempt attempt, Decision decision, boolean isFromResolver) {
    long voteAgeMicros = diagnostics.getVoteAgeMicros(attempt);
    roundTrip.recordUndecidedMicros(voteAgeMicros);
    diagnostics.recordDecision(attempt, decision instanceof Committed, voteAgeMicros);
    ledger.logDecision(attempt, decision, isFromResolver);
    attempt.notifyWaiters(decision);
  }
}
