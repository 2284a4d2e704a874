package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.UndecidedVote;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.server.shard.concurrency.AttemptTable;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.statemachine.LoopContext;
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
  private final LoopContext loopContext;
  private final int shardId;
  private final AttemptTable attempts;
  private final TransactionMetrics metrics;
  private final SlowLog slowLog;
  private final TumblingWindows<LongSummaryStatistics> undecidedMicros;

  LeaderDiagnostics(LoopContext loopContext, int shardId, AttemptTable attempts) {
    this.loopContext = loopContext;
    this.shardId = shardId;
    this.attempts = attempts;
    this.metrics = loopContext.getDiagnostics().metrics();
    this.slowLog = loopContext.getDiagnostics().slowLog();
    this.undecidedMicros =
        new TumblingWindows<>(loopContext.getEventLoop(), LongSummaryStatistics::new);
  }

  void recordRejection(ShardAttempt attempt, Aborted rejection) {
    metrics.countRejection(rejection.reason());
    if (attempts.isHome(attempt.getId())) {
      metrics.countOutcome(/* isCommitted= */ false);
    }
  }

  /** Must be called while {@code attempt} is still voted. */
  void recordDecision(ShardAttempt attempt, boolean isCommitted, long voteAgeMicros) {
    undecidedMicros.getCurrent().accept(voteAgeMicros);
    metrics.decisions.recordMicros(Math.max(0, voteAgeMicros));
    if (attempts.isHome(attempt.getId())) {
      metrics.countOutcome(isCommitted);
    }
    long ageNanos = TimeUnit.MICROSECONDS.toNanos(voteAgeMicros);
    if (slowLog.isSlow(ageNanos)) {
      slowLog.addEntry(
          loopContext.getClusterMap().getClusterId(),
          new SlowLog.Entry(
              attempt.isResolving() ? "recovery" : "decision",
              ageNanos,
              Phase.DECISION_WAIT,
              ageNanos,
              shardId,
              attempt.getId(),
              attempt.getTag(),
              null));
    }
  }

  long getMaxUndecidedMillis() {
    long maxMicros =
        Math.max(
            0,
            Math.max(
                undecidedMicros.getCurrent().getMax(), undecidedMicros.getPrevious().getMax()));
    for (ShardAttempt attempt : attempts.listVotedAttempts()) {
      maxMicros = Math.max(maxMicros, getVoteAgeMicros(attempt));
    }
    return TimeUnit.MICROSECONDS.toMillis(maxMicros);
  }

  Reply.UndecidedReply listUndecidedVotes(long minAgeMillis) {
    List<ShardAttempt> oldAttempts = new ArrayList<>();
    for (ShardAttempt attempt : attempts.listVotedAttempts()) {
      if (getAgeMillis(attempt) >= minAgeMillis) {
        oldAttempts.add(attempt);
      }
    }
    oldAttempts.sort(Comparator.comparingLong(attempt -> attempt.getVote().preferredVersion()));
    List<UndecidedVote> votes =
        oldAttempts.stream()
            .limit(Reply.UndecidedReply.MAX_VOTE_COUNT)
            .map(this::describeVote)
            .toList();
    return new Reply.UndecidedReply(votes, oldAttempts.size() - votes.size());
  }

  private UndecidedVote describeVote(ShardAttempt attempt) {
    return new UndecidedVote(
        attempt.getId(),
        attempt.getTag(),
        getAgeMillis(attempt),
        Arrays.stream(attempt.getAccept().participants()).boxed().toList(),
        Arrays.stream(attempt.getHeldStates())
            .limit(UndecidedVote.MAX_KEY_COUNT)
            .map(state -> state.getKey())
            .toList(),
        attempt.getWaiterCount(),
        attempt.isResolving());
  }

  private long getAgeMillis(ShardAttempt attempt) {
    return Math.max(0, TimeUnit.MICROSECONDS.toMillis(getVoteAgeMicros(attempt)));
  }

  /** The preferred version is the time of the vote, also for a vote of an earlier leader. */
  long getVoteAgeMicros(ShardAttempt attempt) {
    return loopContext.getClusterMicros() - attempt.getVote().preferredVersion();
  }
}
