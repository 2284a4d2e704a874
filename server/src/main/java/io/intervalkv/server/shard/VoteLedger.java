package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.shard.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.ShardCommand.PendingWrite;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Logs the transitions of attempts, and keeps the holds on their keys in step with them. */
final class VoteLedger {
  private final LeaderContext context;

  VoteLedger(LeaderContext context) {
    this.context = context;
  }

  /**
   * Restores the undecided votes and the unsettled adds of earlier terms. {@code callback} runs
   * once the rows of their counters are loaded, which every later step on a counter relies on.
   */
  void restoreState(Runnable callback) {
    // Their requests ended with the earlier term, and a repeated one starts at its first fragment.
    for (AttemptId id : context.applied.getStagedIds()) {
      context.loop.countEvent("discarded_stagings");
      context.log.appendCommand(new ShardCommand.DiscardFragments(id));
    }
    List<KeyState> counterStates = new ArrayList<>();
    for (Accept accept : context.applied.getUndecidedVotes()) {
      context.loop.countEvent("restored_votes");
      Attempt attempt = context.attempts.addAttempt(accept.id(), accept.id().creationMicros());
      attempt.setVoted(accept, context.inheritedBatch);
      acquireHolds(attempt);
      accept.adds().forEach(add -> counterStates.add(context.keys.pinState(add.key())));
    }
    for (ShardCommand.CommittedAdds record : context.applied.getUnsettledAdds()) {
      for (PendingAdd add : record.adds()) {
        context.loop.countEvent("restored_unsettled_adds");
        KeyState state = context.keys.pinState(add.key());
        state.getOrCreateEscrow().addCommitted(record.version(), add.add().delta());
        counterStates.add(state);
      }
    }
    context.keys.loadStates(
        counterStates.toArray(KeyState[]::new),
        () -> {
          for (KeyState state : counterStates) {
            settleCounter(state);
            context.keys.unpinState(state);
          }
          callback.run();
        });
  }

  /**
   * @param isStaged whether the log already holds the values of {@code accept} as fragments
   */
  void logVote(Attempt attempt, Accept accept, boolean isStaged) {
    ShardCommand command = isStaged ? ShardCommand.StagedAccept.removeValues(accept) : accept;
    attempt.setVoted(accept, context.log.appendCommand(command));
    acquireHolds(attempt);
  }

  /** Rejects an attempt that has no vote. If it is validating, its validation never votes. */
  void logRejection(Attempt attempt, Aborted rejection, boolean isFromResolver) {
    PrepareValidation validation = attempt.validation;
    context.diagnostics.recordRejection(attempt, rejection);
    context.attempts.markDecided(
        attempt,
        rejection,
        context.log.appendCommand(new ShardCommand.Reject(attempt.id, isFromResolver)));
    if (validation != null) {
      validation.finishValidation();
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
    long voteAgeMicros = getVoteAgeMicros(attempt);
    context.roundTrip.recordUndecidedMicros(voteAgeMicros);
    context.diagnostics.recordDecision(attempt, version != ShardState.ABORTED, voteAgeMicros);
    context.attempts.markDecided(attempt, decision, batch);
    if (version != ShardState.ABORTED) {
      installEffects(accept, heldStates, version, batch);
    }
    releaseHolds(attempt, accept, heldStates);
    Deque<Attempt.Wait> waits = attempt.waits;
    if (waits != null) {
      attempt.waits = null;
      waits.forEach(wait -> wait.waiter().handleDecision(decision));
    }
  }

  /** The preferred version is the time of the vote, also for a vote of an earlier leader. */
  long getVoteAgeMicros(Attempt attempt) {
    return context.loop.getClusterMicros() - attempt.getAccept().vote().preferredVersion();
  }

  private void acquireHolds(Attempt attempt) {
    Accept accept = attempt.getAccept();
    List<KeyState> heldStates =
        new ArrayList<>(accept.writes().size() + accept.adds().size() + accept.heldReads().size());
    for (PendingWrite write : accept.writes()) {
      KeyState state = context.keys.pinState(write.key());
      if (state.writer != null) {
        throw new InvariantViolationError(
            "id=" + attempt.id + " and id=" + state.writer.id + " both write " + write.key());
      }
      state.writer = attempt;
      context.ranges.addWriter(state.key);
      heldStates.add(state);
    }
    for (PendingAdd add : accept.adds()) {
      KeyState state = context.keys.pinState(add.key());
      state.getOrCreateEscrow().addUndecided(attempt, add.add());
      context.ranges.addWriter(state.key);
      heldStates.add(state);
    }
    for (Key key : accept.heldReads()) {
      KeyState state = context.keys.pinState(key);
      state.addReader(attempt);
      heldStates.add(state);
    }
    for (ScanRange range : accept.heldRanges()) {
      context.ranges.getOrCreatePartition(range).holds.addRange(attempt, range);
    }
    attempt.heldStates = heldStates;
  }

  private void installEffects(
      Accept accept, List<KeyState> heldStates, long version, CommandLog.Batch batch) {
    context.raiseProposedMaxVersion(version);
    int index = 0;
    for (PendingWrite write : accept.writes()) {
      installRow(heldStates.get(index++), version, write.value(), batch);
    }
    for (PendingAdd add : accept.adds()) {
      heldStates.get(index++).getOrCreateEscrow().addCommitted(version, add.add().delta());
    }
    while (index < heldStates.size()) {
      heldStates.get(index++).raiseReadVersion(version);
    }
    for (ScanRange range : accept.heldRanges()) {
      context.ranges.raiseReadVersion(range, version);
    }
  }

  private void installRow(
      KeyState state, long version, byte @Nullable [] value, CommandLog.Batch batch) {
    context.keys.installRow(state, version, value, batch);
    context.ranges.recordWrite(state.key, version, batch);
  }

  private void releaseHolds(Attempt attempt, Accept accept, List<KeyState> heldStates) {
    int modifiedKeyCount = accept.writes().size() + accept.adds().size();
    for (int index = 0; index < heldStates.size(); index++) {
      KeyState state = heldStates.get(index);
      state.removeHolder(attempt);
      if (index < modifiedKeyCount) {
        settleCounter(state);
        context.ranges.removeWriter(state.key);
      }
      state.wakeWaiters();
      context.keys.unpinState(state);
    }
    for (ScanRange range : accept.heldRanges()) {
      context.ranges.releaseHolds(attempt, range);
    }
  }

  /** Turns the committed adds that no undecided add can precede into rows. */
  private void settleCounter(KeyState state) {
    CounterEscrow escrow = state.escrow;
    if (escrow == null) {
      return;
    }
    long minLower = escrow.getMinLower();
    Map.Entry<Long, Long> delta = escrow.pollDeltaBelow(minLower);
    if (delta != null) {
      long value = state.getCounterValue();
      CommandLog.Batch batch =
          context.log.appendCommand(
              new ShardCommand.Settle(
                  state.key, state.getLatestRow().version(), value, minLower - 1));
      for (; delta != null; delta = escrow.pollDeltaBelow(minLower)) {
        value += delta.getValue();
        installRow(state, delta.getKey(), TaggedValues.encodeCounter(value), batch);
      }
    }
    if (escrow.getAdders().isEmpty()) {
      state.escrow = null;
    }
  }
}
