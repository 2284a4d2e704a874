package io.intervalkv.server.shard;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.shard.ShardCommand.Barrier;
import io.intervalkv.server.shard.ShardCommand.Finish;
import io.intervalkv.server.shard.ShardCommand.PendingWrite;
import io.intervalkv.server.shard.ShardCommand.Reject;
import io.intervalkv.server.shard.ShardCommand.SetBounds;
import io.intervalkv.server.shard.ShardCommand.StoredFragments;
import io.intervalkv.server.statemachine.LeaderService;
import io.intervalkv.server.statemachine.Proposer;
import io.intervalkv.server.statemachine.StateMachine;
import io.intervalkv.storage.state.OutcomeClass;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a data shard. Applying a command validates nothing and reads nothing from
 * disk: the {@link ShardLeader} has done both before it logged the command.
 */
public final class ShardStateMachine implements StateMachine {
  private final ShardContext context;
  private final ShardSettings settings;
  private final ShardInfo shard;
  private final ShardState state;
  private final CounterLedger counters;
  private List<SnapshotPin> pins;
  private RestoreRecord restore;
  private EarlyCollection earlyCollection;
  private long maxVersion;
  private CreationTimeSet outcomeCreationTimes;
  private RetentionBounds bounds;
  private RetentionClock retentionClock;
  private long lastCommandIndex;
  private int undecidedCount;
  private @Nullable ShardLeader leader;

  public ShardStateMachine(
      ShardContext context,
      ShardSettings settings,
      ShardInfo shard,
      ShardState state,
      ShardState.MemoryImage image) {
    this.context = context;
    this.settings = settings;
    this.shard = shard;
    this.state = state;
    byte[] headerBytes = image.header();
    ShardHeader header =
        headerBytes == null
            ? ShardHeader.INITIAL
            : ShardHeader.decode(new BinaryReader(headerBytes));
    maxVersion = header.maxVersion();
    outcomeCreationTimes = header.outcomeCreationTimes();
    bounds = header.bounds();
    retentionClock = header.retentionClock();
    context.observeLoggedTime(bounds.loggedMicros());
    pins = header.pins();
    earlyCollection = header.earlyCollection();
    restore = header.restore();
    counters = new CounterLedger(state);
    for (byte[] voteBytes : image.votes()) {
      switch (ShardCommand.decode(new BinaryReader(voteBytes))) {
        case Accept accept -> {
          state.putVote(accept.id(), accept);
          undecidedCount++;
        }
        case ShardCommand.CommittedAdds adds -> counters.restoreAdds(adds);
        case StoredFragments stored -> state.putVote(stored.id(), stored);
        default -> throw createViolation("a stored vote has type " + voteBytes[0]);
      }
    }
  }

  @Override
  public void applyCommand(long index, byte[] payload) {
    BinaryReader reader = new BinaryReader(payload);
    while (reader.hasRemaining()) {
      switch (ShardCommand.decode(reader)) {
        case Accept accept -> applyAccept(accept);
        case Reject reject -> applyReject(reject);
        case Finish finish -> applyFinish(finish);
        case Barrier barrier -> maxVersion = Math.max(maxVersion, barrier.version());
        case SetBounds setBounds -> applyBounds(setBounds.bounds());
        case ShardCommand.SetElapsedTime time ->
            retentionClock = new RetentionClock(time.elapsedMicros(), retentionClock.limits());
        case ShardCommand.SetExpiryLimits expiry ->
            retentionClock = new RetentionClock(retentionClock.elapsedMicros(), expiry.limits());
        case ShardCommand.Settle settle -> counters.applySettle(settle);
        case ShardCommand.SetPins setPins -> pins = setPins.pins();
        case ShardCommand.SetRestore setRestore -> restore = setRestore.restore();
        case ShardCommand.SetEarlyCollection command -> earlyCollection = command.collection();
        case ShardCommand.Fragment fragment -> applyFragment(fragment);
        case ShardCommand.DiscardFragments discard -> removeFragments(discard.id());
        case ShardCommand.StagedAccept staged -> applyStagedAccept(staged);
        case ShardCommand.CommittedAdds adds -> throw createViolation("the log holds " + adds);
        case StoredFragments stored -> throw createViolation("the log holds " + stored);
      }
    }
    counters.finishEntry();
    state.putHeader(
        new ShardHeader(
            maxVersion,
            outcomeCreationTimes,
            bounds,
            retentionClock,
            pins,
            earlyCollection,
            restore));
    lastCommandIndex = index;
    if (leader != null) {
      leader.handleApplied(index);
    }
  }

  private void applyAccept(Accept accept) {
    if (state.putVote(accept.id(), accept) != null) {
      throw createViolation("second vote for id=" + accept.id());
    }
    if (accept.vote().lower() <= bounds.gcVersion()
        || accept.id().creationMicros() < bounds.prepareHorizonMicros()) {
      throw createViolation(accept.vote() + " for id=" + accept.id() + " is below " + bounds);
    }
    undecidedCount++;
  }

  private void applyFragment(ShardCommand.Fragment fragment) {
    List<byte[]> fragments = new ArrayList<>(removeFragments(fragment.id()));
    fragments.add(fragment.bytes());
    state.putVote(fragment.id(), new StoredFragments(fragment.id(), fragments));
  }

  private void applyStagedAccept(ShardCommand.StagedAccept staged) {
    AttemptId id = staged.accept().id();
    ByteSequence values = new ByteSequence(removeFragments(id));
    applyAccept(staged.restoreValues(values));
    if (values.getRemainingBytes() != 0) {
      throw createViolation("the fragments of id=" + id + " are longer than its values");
    }
  }

  /** Removes and returns the fragments of an attempt, which must not have a vote. */
  private List<byte[]> removeFragments(AttemptId id) {
    return switch (state.removeVote(id)) {
      case null -> List.of();
      case StoredFragments stored -> stored.fragments();
      default -> throw createViolation("rejection or fragment after a vote for id=" + id);
    };
  }

  private void applyReject(Reject reject) {
    removeFragments(reject.id());
    recordOutcome(reject.id(), ShardState.ABORTED, reject.isFromResolver());
  }

  private void applyFinish(Finish finish) {
    if (!(state.removeVote(finish.id()) instanceof Accept accept)) {
      throw createViolation("no undecided vote for " + finish);
    }
    undecidedCount--;
    long version = finish.version();
    if (version != ShardState.ABORTED) {
      if (!accept.vote().contains(version) || version <= bounds.gcVersion()) {
        throw createViolation(finish + " is outside " + accept.vote() + " or below " + bounds);
      }
      for (PendingWrite write : accept.writes()) {
        state.putRow(write.key(), version, write.value(), write.previousVersion());
      }
      maxVersion = Math.max(maxVersion, version);
    }
    if (version != ShardState.ABORTED && !accept.adds().isEmpty()) {
      counters.commitAdds(new ShardCommand.CommittedAdds(finish.id(), version, accept.adds()));
    }
    recordOutcome(finish.id(), version, finish.isFromResolver());
  }

  private void recordOutcome(AttemptId id, long version, boolean isFromResolver) {
    OutcomeClass outcomeClass = OutcomeClass.PARTICIPANT;
    if (shard.range().contains(id.homePosition())) {
      outcomeClass = isFromResolver ? OutcomeClass.HOME_RESOLVED : OutcomeClass.HOME;
    }
    state.putOutcome(outcomeClass, id, version);
    outcomeCreationTimes = outcomeCreationTimes.addTime(id.creationMicros());
  }

  private void applyBounds(RetentionBounds newBounds) {
    bounds = newBounds;
    // A read joins a barrier at or above maxVersion, which must be a readable version.
    maxVersion = Math.max(maxVersion, bounds.gcVersion());
    context.observeLoggedTime(bounds.loggedMicros());
    outcomeCreationTimes = outcomeCreationTimes.joinIntervalsBefore(bounds.loggedMicros());
    state.setGcVersion(bounds.gcVersion());
    state.dropOutcomesBefore(OutcomeClass.PARTICIPANT, bounds.watermarkMicros());
    state.dropOutcomesBefore(OutcomeClass.HOME, bounds.outcomeHorizonMicros());
    state.dropOutcomesBefore(OutcomeClass.HOME_RESOLVED, bounds.resolvedOutcomeHorizonMicros());
  }

  private InvariantViolationError createViolation(String description) {
    return new InvariantViolationError("shardId=" + shard.shardId() + ": " + description);
  }

  @Override
  public LeaderService startLeading(Proposer proposer) {
    leader =
        new ShardLeader(
            new LeaderContext(context, settings, shard, state, this, proposer),
            () -> leader = null);
    return leader;
  }

  @Override
  public int getUndecidedCount() {
    return undecidedCount;
  }

  Collection<Accept> getUndecidedVotes() {
    return state.getVotes().stream()
        .filter(Accept.class::isInstance)
        .map(Accept.class::cast)
        .toList();
  }

  /** Returns the attempts that have fragments, and neither a vote nor a rejection. */
  List<AttemptId> getStagedIds() {
    return state.getVotes().stream()
        .filter(StoredFragments.class::isInstance)
        .map(stored -> ((StoredFragments) stored).id())
        .toList();
  }

  Collection<ShardCommand.CommittedAdds> getUnsettledAdds() {
    return counters.getUnsettledAdds();
  }

  List<SnapshotPin> getPins() {
    return pins;
  }

  @Override
  public @Nullable RestoreRecord findRestoreLock() {
    return restore.isLocked() ? restore : null;
  }

  RestoreRecord getRestore() {
    return restore;
  }

  @Override
  public List<PinStatus> listPins() {
    long nowMicros = context.getClusterMicros();
    long elapsedMicros =
        leader == null ? retentionClock.elapsedMicros() : leader.getElapsedMicros();
    return pins.stream()
        .filter(pin -> pin.isLive(nowMicros, elapsedMicros))
        .map(pin -> pin.createStatus(nowMicros, elapsedMicros))
        .toList();
  }

  EarlyCollection getEarlyCollection() {
    return earlyCollection;
  }

  long getMaxVersion() {
    return maxVersion;
  }

  CreationTimeSet getOutcomeCreationTimes() {
    return outcomeCreationTimes;
  }

  RetentionClock getRetentionClock() {
    return retentionClock;
  }

  RetentionBounds getBounds() {
    return bounds;
  }

  /** Returns the index of the last command that this instance applied, or 0. */
  long getLastCommandIndex() {
    return lastCommandIndex;
  }
}
