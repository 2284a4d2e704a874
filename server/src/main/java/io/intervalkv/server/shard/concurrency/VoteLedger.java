package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.SmallList;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingWrite;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Logs the transitions of attempts, and keeps the holds on their keys in step with them. */
public final class VoteLedger {
  /** The estimated heap of a vote without its keys and values. */
  private static final long VOTE_BYTES = 512;

  /** The estimated heap of a hold or an unsettled add, without its key. */
  private static final long KEY_BYTES = 256;

  private final ShardContext loopContext;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final KeyTable keys;
  private final RangeTable ranges;
  private final AttemptTable attempts;

  /** This term's share of the loop's memory for undecided votes and unsettled adds. */
  private long chargedBytes;

  private boolean isClosed;

  public VoteLedger(
      ShardContext loopContext,
      CommandLog log,
      VersionBounds bounds,
      KeyTable keys,
      RangeTable ranges,
      AttemptTable attempts) {
    this.loopContext = loopContext;
    this.log = log;
    this.bounds = bounds;
    this.keys = keys;
    this.ranges = ranges;
    this.attempts = attempts;
  }

  /**
   * Restores the undecided votes and the unsettled adds of earlier terms. {@code callback} runs
   * once the rows of their counters are loaded, which every later step on a counter relies on.
   */
  public void restoreState(ShardStateMachine stateMachine, Runnable callback) {
    // Their requests ended with the earlier term, and a repeated one starts at its first fragment.
    for (AttemptId id : stateMachine.getStagedIds()) {
      loopContext.countEvent("discarded_stagings");
      log.appendCommand(new ShardCommand.DiscardFragments(id));
    }
    List<KeyState> counterStates = new ArrayList<>();
    for (Accept accept : stateMachine.decodeUndecidedVotes()) {
      loopContext.countEvent("restored_votes");
      ShardAttempt attempt =
          attempts.addAttempt(accept.id(), accept.id().creationMicros(), TransactionTag.NONE);
      acquireHolds(attempt, accept, log.getInheritedBatch());
      accept.adds().forEach(add -> counterStates.add(keys.pinState(add.key())));
    }
    for (ShardCommand.CommittedAdds record : stateMachine.getUnsettledAdds()) {
      for (PendingAdd add : record.adds()) {
        loopContext.countEvent("restored_unsettled_adds");
        KeyState state = keys.pinState(add.key());
        commitAdd(state, record.version(), add);
        counterStates.add(state);
      }
    }
    keys.loadStates(
        counterStates.toArray(KeyState[]::new),
        () -> {
          for (KeyState state : counterStates) {
            settleCounter(state);
            keys.unpinState(state);
          }
          callback.run();
        });
  }

  /**
   * Logs the vote of a validating attempt, and takes its holds.
   *
   * @param reading was taken before {@code vote} was created
   * @param isStaged whether the log already holds the keys and values of the request as fragments
   */
  public void logVote(
      ShardAttempt attempt,
      Validation validation,
      Vote vote,
      TimeReading reading,
      long mapEpoch,
      boolean isStaged) {
    bounds.checkVote(attempt.getId(), vote);
    Accept accept = createAccept(validation.getRequest(), validation.states, vote, mapEpoch);
    ShardCommand command =
        isStaged
            ? ShardCommand.IndexedAccept.removeKeysAndValues(
                accept, validation.getRequest().accesses().stream().map(KeyAccess::key).toList())
            : accept;
    acquireHolds(attempt, accept, log.appendCommand(command));
    attempt.setUnverifiedReading(reading);
  }

  private Accept createAccept(
      Request.Prepare request, KeyState[] states, Vote vote, long mapEpoch) {
    SmallList<Key> heldReads = SmallList.getEmpty();
    SmallList<PendingWrite> writes = SmallList.getEmpty();
    SmallList<PendingAdd> adds = SmallList.getEmpty();
    for (int index = 0; index < states.length; index++) {
      KeyAccess access = request.accesses().get(index);
      if (access.add() != null) {
        adds = adds.appendElement(new PendingAdd(access.key(), access.add()));
      } else if (access.isWrite()) {
        writes =
            writes.appendElement(
                new PendingWrite(access.key(), states[index].getVersion(), access.value()));
      } else if (keys.getCache()
              .findSuccessorVersion(
                  states[index], access.observedVersion(), bounds.getVoteFloorVersion())
          == RowCache.CURRENT) {
        // Also below an undecided writer: if that aborts, the next one may have a smaller lower.
        heldReads = heldReads.appendElement(access.key());
      }
    }
    // A range is held even if it was overwritten: its other keys can still get lower versions.
    SmallList<ScanRange> heldRanges = SmallList.getEmpty();
    for (int index = 0; index < request.scans().size(); index++) {
      heldRanges = heldRanges.appendElement(request.scans().get(index).range());
    }
    return new Accept(
        request.id(),
        mapEpoch,
        request.decisionFunctionVersion(),
        request.participants(),
        request.deferredReads(),
        vote,
        heldReads,
        heldRanges,
        writes,
        adds);
  }

  /** Rejects an attempt that has no vote. */
  public void logRejection(ShardAttempt attempt, Aborted rejection, boolean isFromResolver) {
    if (!attempt.isValidating()) {
      throw new InvariantViolationError("rejection of " + attempt);
    }
    attempts.markDecided(
        attempt,
        rejection,
        log.appendCommand(new ShardCommand.Reject(attempt.getId(), isFromResolver)));
  }

  /**
   * Finishes a voted attempt. Its writes become visible and its holds end before the entry commits:
   * durable votes already imply the decision, and later votes follow it in the log.
   */
  public void logDecision(ShardAttempt attempt, Decision decision, boolean isFromResolver) {
    long version =
        decision instanceof Committed committed ? committed.version() : ShardState.ABORTED;
    if (decision instanceof Committed && !attempt.getVote().contains(version)) {
      throw new InvariantViolationError(decision + " is outside the vote of " + attempt);
    }
    ShardCommand.Finish finish = new ShardCommand.Finish(attempt.getId(), version, isFromResolver);
    if (decision instanceof Committed && hasExpiringWrite(attempt)) {
      long commitMicros = Math.max(version, loopContext.getClusterMicros());
      CommandLog.Batch batch =
          log.appendCommand(new ShardCommand.FinishExpiring(finish, commitMicros));
      finishAttempt(attempt, decision, commitMicros, batch);
    } else {
      finishAttempt(attempt, decision, /* commitMicros= */ 0, log.appendCommand(finish));
    }
  }

  private static boolean hasExpiringWrite(ShardAttempt attempt) {
    KeyState[] heldStates = attempt.getHeldStates();
    for (int index = 0; index < attempt.getWriteCount(); index++) {
      if (TaggedValues.isExpiring(heldStates[index].getWrittenValue())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Aborts an attempt whose committed vote has not been reported. No vote implies this decision,
   * and a later leader without it would report the vote. So the holds end, and {@code callback}
   * runs, only once the abort has committed.
   */
  public void logWithdrawal(ShardAttempt attempt, Runnable callback) {
    CommandLog.Batch batch =
        log.appendCommand(
            new ShardCommand.Finish(
                attempt.getId(), ShardState.ABORTED, /* isFromResolver= */ false));
    attempt.setWithdrawn(batch);
    batch.runAfterApplied(
        () -> {
          // The attempt table expects the batches of decisions in log order.
          finishAttempt(attempt, Aborted.UNSPECIFIED, /* commitMicros= */ 0, log.getLastBatch());
          callback.run();
        });
  }

  /** A TTL counts from {@code commitMicros}. */
  private void finishAttempt(
      ShardAttempt attempt, Decision decision, long commitMicros, CommandLog.Batch batch) {
    KeyState[] heldStates = attempt.getHeldStates();
    List<PendingAdd> adds = attempt.getAdds();
    List<ScanRange> heldRanges = attempt.getHeldRanges();
    if (decision instanceof Committed(long version)) {
      bounds.getForeignVersions().recordCommit(attempt, version);
    }
    attempts.markDecided(attempt, decision, batch);
    if (decision instanceof Committed(long version)) {
      installEffects(heldStates, attempt.getWriteCount(), adds, version, commitMicros, batch);
      for (int index = 0; index < heldRanges.size(); index++) {
        ranges.raiseReadVersion(heldRanges.get(index), version);
      }
    }
    releaseKeys(attempt, heldStates, attempt.getWriteCount() + adds.size());
    for (int index = 0; index < heldRanges.size(); index++) {
      ranges.releaseHolds(attempt, heldRanges.get(index));
    }
    chargeBytes(-attempt.getChargedBytes());
  }

  /** Releases the memory charges of this term. */
  public void close() {
    chargeBytes(-chargedBytes);
    isClosed = true;
  }

  private void chargeBytes(long bytes) {
    if (!isClosed) {
      chargedBytes += bytes;
      loopContext.getParticipantMonitor().addUndecidedBytes(bytes);
    }
  }

  private static long estimateBytes(Key key) {
    return KEY_BYTES + key.getSizeBytes();
  }

  private static long estimateBytes(Accept accept, KeyState[] heldStates) {
    long bytes = VOTE_BYTES;
    for (KeyState state : heldStates) {
      bytes += estimateBytes(state.getKey());
    }
    for (int index = 0; index < accept.writes().size(); index++) {
      byte[] value = accept.writes().get(index).value();
      bytes += value == null ? 0 : value.length;
    }
    for (int index = 0; index < accept.heldRanges().size(); index++) {
      bytes += KEY_BYTES + accept.heldRanges().get(index).getSizeBytes();
    }
    return bytes;
  }

  private void commitAdd(KeyState state, long version, PendingAdd add) {
    if (state.getOrCreateEscrow().addCommitted(version, add.add().delta())) {
      chargeBytes(estimateBytes(state.getKey()));
    }
  }

  private void acquireHolds(ShardAttempt attempt, Accept accept, CommandLog.Batch batch) {
    List<PendingWrite> writes = accept.writes();
    List<PendingAdd> adds = accept.adds();
    List<Key> reads = accept.heldReads();
    KeyState[] heldStates = new KeyState[writes.size() + adds.size() + reads.size()];
    attempt.setVoted(accept, heldStates, batch);

    int heldCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      KeyState state = keys.pinState(writes.get(index).key());
      state.addWriter(attempt, writes.get(index).value());
      ranges.addWriter(state.getKey());
      heldStates[heldCount++] = state;
    }
    for (int index = 0; index < adds.size(); index++) {
      KeyState state = keys.pinState(adds.get(index).key());
      state.addAdder(attempt, adds.get(index).add());
      ranges.addWriter(state.getKey());
      heldStates[heldCount++] = state;
    }
    for (int index = 0; index < reads.size(); index++) {
      KeyState state = keys.pinState(reads.get(index));
      state.addReader(attempt);
      heldStates[heldCount++] = state;
    }
    for (int index = 0; index < accept.heldRanges().size(); index++) {
      ScanRange range = accept.heldRanges().get(index);
      ranges.getOrCreatePartition(range).holds.addRange(attempt, range);
    }
    attempt.setChargedBytes(estimateBytes(accept, heldStates));
    chargeBytes(attempt.getChargedBytes());
  }

  private void installEffects(
      KeyState[] heldStates,
      int writeCount,
      List<PendingAdd> adds,
      long version,
      long commitMicros,
      CommandLog.Batch batch) {
    bounds.raiseMaxVersion(version);
    for (int index = 0; index < heldStates.length; index++) {
      KeyState state = heldStates[index];
      if (index < writeCount) {
        installRow(
            state, version, TaggedValues.resolveTtl(state.getWrittenValue(), commitMicros), batch);
      } else if (index < writeCount + adds.size()) {
        commitAdd(state, version, adds.get(index - writeCount));
      } else {
        state.raiseReadVersion(version);
      }
    }
  }

  private void installRow(
      KeyState state, long version, byte @Nullable [] value, CommandLog.Batch batch) {
    keys.installRow(state, version, value, batch);
    ranges.recordWrite(state.getKey(), version, batch);
  }

  private void releaseKeys(ShardAttempt attempt, KeyState[] heldStates, int modifiedKeyCount) {
    for (int index = 0; index < heldStates.length; index++) {
      KeyState state = heldStates[index];
      state.removeHolder(attempt);
      if (index < modifiedKeyCount) {
        settleCounter(state);
        ranges.removeWriter(state.getKey());
      }
      state.wakeWaiters();
      keys.unpinState(state);
    }
  }

  /** Turns the committed adds that no undecided add can precede into rows. */
  private void settleCounter(KeyState state) {
    CounterEscrow escrow = state.getEscrow();
    if (escrow == null) {
      return;
    }
    long minLower = escrow.getMinLower();
    Map.Entry<Long, Long> delta = escrow.pollDeltaBelow(minLower);
    if (delta != null) {
      long value = state.getCounterValue();
      CommandLog.Batch batch =
          log.appendCommand(
              new ShardCommand.Settle(state.getKey(), state.getVersion(), value, minLower - 1));
      for (; delta != null; delta = escrow.pollDeltaBelow(minLower)) {
        value += delta.getValue();
        chargeBytes(-estimateBytes(state.getKey()));
        installRow(state, delta.getKey(), TaggedValues.encodeCounter(value), batch);
      }
    }
    state.removeUnusedEscrow();
  }
}
