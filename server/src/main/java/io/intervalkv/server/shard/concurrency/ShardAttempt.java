package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.codec.SmallList;
import io.intervalkv.server.shard.replicated.ShardCommand.Accept;
import io.intervalkv.server.shard.replicated.ShardCommand.PendingAdd;
import io.intervalkv.server.time.TimeReading;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A leader's record of one id. Only the {@link VoteLedger} changes its status. */
public final class ShardAttempt extends KeyHolder {
  private enum Status {
    VALIDATING,
    VOTED,
    DECIDED;

    /** A rejection leads from {@link #VALIDATING} directly to {@link #DECIDED}. */
    private boolean canTransitionTo(Status target) {
      return compareTo(target) < 0;
    }
  }

  private static final KeyState[] NO_STATES = {};

  private Status status = Status.VALIDATING;
  private long connectionId;
  private boolean isUploadObserved;
  private boolean isResolving;
  private boolean isCollectionScheduled;
  private long nextPartialRoundNanos = Long.MIN_VALUE;
  private long nextRoundNanos = Long.MIN_VALUE;
  private @Nullable Accept accept;
  private KeyState[] heldStates = NO_STATES;

  // What a decision needs of the accept, whose objects have left the CPU cache by then.
  private @Nullable Vote vote;
  private int writeCount;
  private List<PendingAdd> adds = SmallList.getEmpty();
  private List<ScanRange> heldRanges = SmallList.getEmpty();
  private long chargedBytes;

  /** The written and added keys of the vote; null until a scan needs them. */
  private Key @Nullable [] sortedModifiedKeys;

  /** The time from which this leader has selected the vote, until it is verified. */
  private @Nullable TimeReading unverifiedReading;

  private boolean isWithdrawn;
  private @Nullable Decision decision;
  private CommandLog.@Nullable Batch batch;

  ShardAttempt(AttemptId id, long startMicros, TransactionTag tag) {
    super(id, startMicros, tag);
  }

  void setVoted(Accept newAccept, KeyState[] newHeldStates, CommandLog.Batch acceptBatch) {
    transitionTo(Status.VOTED, acceptBatch);
    accept = newAccept;
    heldStates = newHeldStates;
    vote = newAccept.vote();
    writeCount = newAccept.writes().size();
    adds = newAccept.adds();
    heldRanges = newAccept.heldRanges();
  }

  int getWriteCount() {
    return writeCount;
  }

  List<PendingAdd> getAdds() {
    return adds;
  }

  List<ScanRange> getHeldRanges() {
    return heldRanges;
  }

  /** Returns what the vote has added to the loop's memory for undecided votes. */
  long getChargedBytes() {
    return chargedBytes;
  }

  void setChargedBytes(long bytes) {
    chargedBytes = bytes;
  }

  void setDecided(Decision newDecision, CommandLog.Batch decisionBatch) {
    transitionTo(Status.DECIDED, decisionBatch);
    accept = null;
    vote = null;
    adds = SmallList.getEmpty();
    heldRanges = SmallList.getEmpty();
    sortedModifiedKeys = null;
    heldStates = NO_STATES;
    decision = newDecision;
  }

  void setUnverifiedReading(TimeReading reading) {
    unverifiedReading = reading;
  }

  /** Returns the time of a new vote to the first caller, which must verify it, and then null. */
  public @Nullable TimeReading pollUnverifiedReading() {
    TimeReading reading = unverifiedReading;
    unverifiedReading = null;
    return reading;
  }

  void setWithdrawn(CommandLog.Batch abortBatch) {
    isWithdrawn = true;
    batch = abortBatch;
  }

  /** Returns whether the leader has logged an abort instead of reporting its vote. */
  public boolean isWithdrawn() {
    return isWithdrawn;
  }

  private void transitionTo(Status target, CommandLog.Batch transitionBatch) {
    if (!status.canTransitionTo(target)) {
      throw new InvariantViolationError(this + " cannot become " + target);
    }
    status = target;
    batch = transitionBatch;
  }

  public boolean isValidating() {
    return status == Status.VALIDATING;
  }

  /** Returns whether the attempt has a vote and no decision. */
  public boolean isVoted() {
    return status == Status.VOTED;
  }

  public Accept getAccept() {
    return Objects.requireNonNull(accept, "attempt is not voted");
  }

  @Override
  public Vote getVote() {
    return Objects.requireNonNull(vote, "attempt is not voted");
  }

  /** Returns the highest commit version that this vote can cause. */
  long computeCoveredVersion() {
    return Math.max(getVote().lower(), getVote().preferredVersion());
  }

  @Override
  public int[] getParticipants() {
    return getAccept().participants();
  }

  /** Returns the vote or the decision. It must not be reported before {@link #getBatch} commits. */
  public ParticipantState getState() {
    return decision != null ? decision : getVote();
  }

  /** Returns the entry that holds the latest transition. */
  public CommandLog.Batch getBatch() {
    return Objects.requireNonNull(batch, "attempt is validating");
  }

  /**
   * Returns the keys that are held while voted: those of the writes, the adds and the reads, in
   * order.
   */
  public KeyState[] getHeldStates() {
    return heldStates;
  }

  /**
   * Returns whether this voted attempt writes or adds in {@code range}. One validation asks this
   * for up to 10,000 ranges, so a linear search of as many keys would stall the event loop.
   */
  public boolean modifiesRange(ScanRange range) {
    return findFirstModifiedKey(range, /* isReverse= */ false) != null;
  }

  /** See {@link ScanRange#findFirstKey}. */
  public @Nullable Key findFirstModifiedKey(ScanRange range, boolean isReverse) {
    if (sortedModifiedKeys == null) {
      sortedModifiedKeys = getAccept().getModifiedKeys().sorted().toArray(Key[]::new);
    }
    return range.findFirstKey(sortedModifiedKeys, isReverse);
  }

  /** Loads each cache line of this object into the CPU cache. */
  public long prefetchFields() {
    return getStartMicros() + connectionId + (batch == null ? 0 : 1);
  }

  /** Loads the id, the vote and the first held key's state into the CPU cache. */
  public long prefetchVote() {
    return getId().nonce()
        + (vote == null ? 0 : vote.upper())
        + (heldStates.length == 0 ? 0 : heldStates[0].prefetchFields());
  }

  /** Returns the connection of the latest prepare request, or 0. */
  public long getConnectionId() {
    return connectionId;
  }

  public void setConnectionId(long newConnectionId) {
    connectionId = newConnectionId;
  }

  /** Returns whether the other participants defer their rejections during the client's upload. */
  public boolean isUploadObserved() {
    return isUploadObserved;
  }

  public void setUploadObserved(boolean isObserved) {
    isUploadObserved = isObserved;
  }

  /** Returns from when a sweep may start another round of recovery. */
  public long getNextRoundNanos() {
    return nextRoundNanos;
  }

  /** Has no effect if the next round is later already. */
  public void postponeNextRound(long nanos) {
    nextRoundNanos = Math.max(nextRoundNanos, nanos);
  }

  /** Returns from when a round of recovery may start although it must skip a participant. */
  public long getNextPartialRoundNanos() {
    return nextPartialRoundNanos;
  }

  public void setNextPartialRoundNanos(long nanos) {
    nextPartialRoundNanos = nanos;
  }

  /** Returns true to the first caller, which may ask the other participants for their votes. */
  public boolean tryScheduleCollection() {
    boolean isFirst = !isCollectionScheduled;
    isCollectionScheduled = true;
    return isFirst;
  }

  public boolean isResolving() {
    return isResolving;
  }

  public void setResolving(boolean newIsResolving) {
    isResolving = newIsResolving;
  }

  @Override
  public String toString() {
    return "id=" + getId() + " (" + (isValidating() ? status : getState()) + ")";
  }
}
