package io.intervalkv.server.shard;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.shard.ShardCommand.PendingWrite;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Logs the transitions of attempts, and keeps the holds on their keys in step with them. */
final class VoteLedger {
  private final LeaderContext context;
  private final KeyTable keyTable;
  private final AttemptTable attemptTable;
  private final WindowedMaximum undecidedMicros = new WindowedMaximum();

  VoteLedger(LeaderContext context, KeyTable keyTable, AttemptTable attemptTable) {
    this.context = context;
    this.keyTable = keyTable;
    this.attemptTable = attemptTable;
  }

  /** Restores a vote of an earlier term, with its holds. */
  Attempt restoreVote(Accept accept) {
    Attempt attempt = attemptTable.addAttempt(accept.id(), accept.id().creationMicros());
    attempt.setVoted(accept, context.inheritedBatch);
    acquireHolds(attempt);
    return attempt;
  }

  void logVote(Attempt attempt, Accept accept) {
    attempt.setVoted(accept, context.log.appendCommand(accept));
    acquireHolds(attempt);
  }

  /** Rejects an attempt that has no vote. If it is validating, its validation never votes. */
  void logRejection(Attempt attempt, Aborted rejection, boolean isFromResolver) {
    PrepareValidation validation = attempt.validation;
    attemptTable.markDecided(
        attempt,
        rejection,
        context.log.appendCommand(new ShardCommand.Reject(attempt.id, isFromResolver)));
    if (validation != null) {
      validation.finish();
    }
  }

  /**
   * Finishes a voted attempt. Its writes become visible and its holds end before the entry commits:
   * durable votes already imply the decision, and later votes follow it in the log.
   */
  void logDecision(Attempt attempt, Decision decision, boolean isFromResolver) {
    Accept accept = attempt.getAccept();
    List<KeyState> heldStates = attempt.heldStates;
    long version =
        decision instanceof Committed committed ? committed.version() : ShardState.ABORTED;
    CommandLog.Batch batch =
        context.log.appendCommand(new ShardCommand.Finish(attempt.id, version, isFromResolver));
    undecidedMicros.addSample(context.eventLoop.getMonotonicNanos(), getVoteAgeMicros(attempt));
    attemptTable.markDecided(attempt, decision, batch);
    context.raiseProposedMaxVersion(version);
    for (int index = 0; index < heldStates.size(); index++) {
      KeyState state = heldStates.get(index);
      if (version != ShardState.ABORTED) {
        if (index < accept.writes().size()) {
          keyTable.installRow(state, version, accept.writes().get(index).value(), batch);
        } else {
          state.raiseReadVersion(version);
        }
      }
      state.removeHolder(attempt);
      PrepareValidation.wakeWaiters(context, state);
      keyTable.unpinState(state);
    }
    Deque<Attempt.Wait> waits = attempt.waits;
    if (waits != null) {
      attempt.waits = null;
      waits.forEach(wait -> wait.waiter().handleDecision());
    }
  }

  long getMaxUndecidedMillis() {
    long maxMicros = undecidedMicros.getMaximum(context.eventLoop.getMonotonicNanos());
    for (Attempt attempt : attemptTable.getUndecidedAttempts()) {
      if (attempt.isVoted()) {
        maxMicros = Math.max(maxMicros, getVoteAgeMicros(attempt));
      }
    }
    return TimeUnit.MICROSECONDS.toMillis(maxMicros);
  }

  /** The preferred version is the time of the vote, also for a vote of an earlier leader. */
  private long getVoteAgeMicros(Attempt attempt) {
    return context.loop.getClusterMicros() - attempt.getAccept().vote().preferredVersion();
  }

  private void acquireHolds(Attempt attempt) {
    Accept accept = attempt.getAccept();
    List<KeyState> heldStates = new ArrayList<>(accept.writes().size() + accept.heldReads().size());
    for (PendingWrite write : accept.writes()) {
      KeyState state = keyTable.pinState(write.key());
      if (state.writer != null) {
        throw new InvariantViolationError(
            "id=" + attempt.id + " and id=" + state.writer.id + " both write " + write.key());
      }
      state.writer = attempt;
      heldStates.add(state);
    }
    for (Key key : accept.heldReads()) {
      KeyState state = keyTable.pinState(key);
      state.addReader(attempt);
      heldStates.add(state);
    }
    attempt.heldStates = heldStates;
  }
}
