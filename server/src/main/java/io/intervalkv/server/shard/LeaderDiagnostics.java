package io.intervalkv.server.shard;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.UndecidedVote;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;

/** Reports a leader's attempts to metrics, the slow log and operators. It changes no attempt. */
final class LeaderDiagnostics {
  private final LeaderContext context;
  private final TransactionMetrics metrics;
  private final SlowLog slowLog;
  private final TumblingWindows<LongSummaryStatistics> undecidedMicros;

  LeaderDiagnostics(LeaderContext context) {
    this.context = context;
    this.metrics = context.loop.getDiagnostics().metrics();
    this.slowLog = context.loop.getDiagnostics().slowLog();
    this.undecidedMicros = new TumblingWindows<>(context.eventLoop, LongSummaryStatistics::new);
  }

  void recordRejection(Attempt attempt, Aborted rejection) {
    metrics.countRejection(rejection.reason());
    if (context.isHome(attempt.id)) {
      metrics.countOutcome(/* isCommitted= */ false);
    }
  }

  /** Must be called while {@code attempt} is still voted. */
  void recordDecision(Attempt attempt, boolean isCommitted, long voteAgeMicros) {
    undecidedMicros.getCurrent().accept(voteAgeMicros);
    metrics.decisions.recordMicros(Math.max(0, voteAgeMicros));
    if (context.isHome(attempt.id)) {
      metrics.countOutcome(isCommitted);
    }
    long ageNanos = TimeUnit.MICROSECONDS.toNanos(voteAgeMicros);
    if (slowLog.isSlow(ageNanos)) {
      slowLog.addEntry(
          context.loop.getClusterMap().getClusterId(),
          new SlowLog.Entry(
              attempt.isResolving ? "recovery" : "decision",
              ageNanos,
              Phase.DECISION_WAIT,
              ageNanos,
              context.shard.shardId(),
              attempt.id,
              attempt.tag,
              null));
    }
  }

  long getMaxUndecidedMillis() {
    long maxMicros =
        Math.max(
            0,
            Math.max(
                undecidedMicros.getCurrent().getMax(), undecidedMicros.getPrevious().getMax()));
    for (Attempt attempt : context.attempts.listVotedAttempts()) {
      maxMicros = Math.max(maxMicros, context.ledger.getVoteAgeMicros(attempt));
    }
    return TimeUnit.MICROSECONDS.toMillis(maxMicros);
  }

  Reply.UndecidedReply listUndecidedVotes(long minAgeMillis) {
    List<Attempt> attempts = new ArrayList<>();
    for (Attempt attempt : context.attempts.listVotedAttempts()) {
      if (getAgeMillis(attempt) >= minAgeMillis) {
        attempts.add(attempt);
      }
    }
    attempts.sort(
        Comparator.comparingLong(attempt -> attempt.getAccept().vote().preferredVersion()));
    List<UndecidedVote> votes =
        attempts.stream()
            .limit(Reply.UndecidedReply.MAX_VOTE_COUNT)
            .map(this::describeVote)
            .toList();
    return new Reply.UndecidedReply(votes, attempts.size() - votes.size());
  }

  private UndecidedVote describeVote(Attempt attempt) {
    return new UndecidedVote(
        attempt.id,
        attempt.tag,
        getAgeMillis(attempt),
        Arrays.stream(attempt.getAccept().participants()).boxed().toList(),
        attempt.heldStates.stream()
            .limit(UndecidedVote.MAX_KEY_COUNT)
            .map(state -> state.key)
            .toList(),
        attempt.waits == null ? 0 : attempt.waits.size(),
        attempt.isResolving);
  }

  private long getAgeMillis(Attempt attempt) {
    return Math.max(0, TimeUnit.MICROSECONDS.toMillis(context.ledger.getVoteAgeMicros(attempt)));
  }
}
