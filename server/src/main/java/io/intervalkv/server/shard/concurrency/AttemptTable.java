package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.replicated.CreationTimeSet;
import io.intervalkv.server.shard.replicated.LoggedBounds;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.storage.state.OutcomeClass;
import io.intervalkv.storage.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the record of an id. An attempt is in memory until it is decided. A new id is usually
 * younger than the stored ids that share its slot, so it needs no lookup.
 */
public final class AttemptTable {
  private static final List<OutcomeClass> HOME_CLASSES =
      List.of(OutcomeClass.HOME, OutcomeClass.HOME_RESOLVED);
  private static final List<OutcomeClass> PARTICIPANT_CLASSES = List.of(OutcomeClass.PARTICIPANT);

  /** Receives exactly one call, during which the result is still true. */
  public interface LookupHandler {
    public void handleFound(ShardAttempt attempt);

    /** The shard has never voted on the id. */
    void handleMissing();

    /** The shard may have dropped a record of the id, so it must not vote or reject. */
    void handleForgotten();
  }

  private static final class AttemptMap extends BucketMap<AttemptId, ShardAttempt> {
    @Override
    protected AttemptId getKey(ShardAttempt attempt) {
      return attempt.getId();
    }

    @Override
    protected boolean hasKey(ShardAttempt attempt, AttemptId id) {
      return id.equals(attempt.getId());
    }

    @Override
    protected int getHash(ShardAttempt attempt) {
      return computeHash(attempt.getId());
    }
  }

  private final LoopContext loopContext;
  private final ShardState store;
  private final ShardStateMachine stateMachine;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final AttemptMap undecidedAttempts = new AttemptMap();

  /** Once this entry is written, the store has the outcome of every decided attempt. */
  private CommandLog.Batch lastDecisionBatch;

  private long decisionCount;

  /**
   * All requests for an id wait for its lookup, so no record can appear and be evicted during it.
   */
  private final Map<AttemptId, List<LookupHandler>> pendingLookups = new HashMap<>();

  /**
   * For each slot, the two highest creation times of the ids that are only in the store. A new id
   * is often older than one decided id of its slot, but seldom older than two. There is one slot
   * until the first decision, because the array is most of a leader's memory.
   */
  private long[] storedCreationMicros = new long[2];

  private final int slotCount;

  /** The maximum of {@link #storedCreationMicros}. Most new ids are above it, and need no slot. */
  private long maxStoredCreationMicros;

  /**
   * Covers the stored ids that no slot covers: those of earlier terms, and those from the future.
   */
  private CreationTimeSet otherCreationTimes;

  public AttemptTable(
      LoopContext loopContext,
      ShardState store,
      ShardStateMachine stateMachine,
      CommandLog log,
      VersionBounds bounds,
      ShardSettings settings) {
    this.loopContext = loopContext;
    this.store = store;
    this.stateMachine = stateMachine;
    this.log = log;
    this.bounds = bounds;
    this.slotCount = Math.max(1, settings.outcomeSlotCount());
    this.otherCreationTimes = stateMachine.copyOutcomeCreationTimes();
    this.lastDecisionBatch = log.getInheritedBatch();
  }

  private static int computeHash(AttemptId id) {
    return Long.hashCode(id.nonce());
  }

  private int getSlot(AttemptId id) {
    return 2 * Math.floorMod(computeHash(id), storedCreationMicros.length / 2);
  }

  /** Returns a copy of the selected attempts among those that are validating or voted. */
  public List<ShardAttempt> listUndecidedAttempts(Predicate<ShardAttempt> isSelected) {
    return undecidedAttempts.listValues(isSelected);
  }

  public boolean hasUndecidedAttempts() {
    return !undecidedAttempts.isEmpty();
  }

  /** Returns a copy of the attempts that have a vote and no decision. */
  public List<ShardAttempt> listVotedAttempts() {
    return listUndecidedAttempts(ShardAttempt::isVoted);
  }

  /**
   * An acknowledged commit may be undecided here. Its version is the {@code lower} of one
   * participant, or at most every preferred version, so the maximum of this result over all shards
   * covers it.
   */
  public long computeVersionCoveringVotes(long sessionVersion) {
    long version = bounds.computeFreshVersion(sessionVersion);
    for (ShardAttempt attempt : listVotedAttempts()) {
      version = Math.max(version, attempt.computeCoveredVersion());
    }
    return version;
  }

  /** Returns whether this shard keeps the outcome of {@code id} for queries. */
  public boolean isHome(AttemptId id) {
    return stateMachine.isHome(id);
  }

  public @Nullable ShardAttempt getUndecidedAttempt(AttemptId id) {
    return undecidedAttempts.getValue(computeHash(id), id);
  }

  /** Loads the slot that records the decision of {@code attempt} into the CPU cache. */
  public long prefetchSlot(ShardAttempt attempt) {
    return storedCreationMicros[getSlot(attempt.getId())];
  }

  /** Returns the attempt that probably has {@code id}, without a cache miss. */
  public @Nullable ShardAttempt findProbableAttempt(AttemptId id) {
    return undecidedAttempts.findProbableValue(computeHash(id));
  }

  /** Adds the record of an id for which {@link #findAttempt} has just found none. */
  public ShardAttempt addAttempt(AttemptId id, long startMicros, TransactionTag tag) {
    ShardAttempt attempt = new ShardAttempt(id, startMicros, tag);
    undecidedAttempts.addValue(attempt);
    return attempt;
  }

  void markDecided(ShardAttempt attempt, Decision decision, CommandLog.Batch batch) {
    attempt.setDecided(decision, batch);
    undecidedAttempts.removeValue(attempt);
    if (decisionCount == 0) {
      storedCreationMicros = new long[2 * slotCount];
    }
    recordStoredId(attempt.getId());
    lastDecisionBatch = batch;
    decisionCount++;
  }

  private void recordStoredId(AttemptId id) {
    // The first comparison spares most ids a clock read.
    if (id.creationMicros() > stateMachine.getMaxVersion()
        && bounds.isFutureTime(id.creationMicros())) {
      otherCreationTimes.addTime(id.creationMicros());
    } else {
      maxStoredCreationMicros = Math.max(maxStoredCreationMicros, id.creationMicros());
      int slot = getSlot(id);
      long highestMicros = storedCreationMicros[slot];
      storedCreationMicros[slot] = Math.max(highestMicros, id.creationMicros());
      storedCreationMicros[slot + 1] =
          Math.max(storedCreationMicros[slot + 1], Math.min(highestMicros, id.creationMicros()));
    }
  }

  private boolean isPossiblyStored(AttemptId id) {
    return (id.creationMicros() <= maxStoredCreationMicros && isCoveredBySlot(id))
        || otherCreationTimes.containsTime(id.creationMicros());
  }

  private boolean isCoveredBySlot(AttemptId id) {
    int slot = getSlot(id);
    return id.creationMicros() == storedCreationMicros[slot]
        || id.creationMicros() <= storedCreationMicros[slot + 1];
  }

  /** Calls {@code handler}, at once unless the store has to be read. */
  public void findAttempt(AttemptId id, LookupHandler handler) {
    if (!isPossiblyStored(id) || getUndecidedAttempt(id) != null) {
      reportResult(id, ShardState.NO_OUTCOME, handler);
      return;
    }
    List<LookupHandler> handlers = pendingLookups.computeIfAbsent(id, _ -> new ArrayList<>());
    handlers.add(handler);
    if (handlers.size() == 1) {
      loopContext.countEvent("outcome_lookups");
      lastDecisionBatch.runAfterWritten(
          () ->
              store.findOutcome(
                  id,
                  isHome(id) ? HOME_CLASSES : PARTICIPANT_CLASSES,
                  outcome -> {
                    pendingLookups.remove(id);
                    reportLookup(id, outcome, handlers);
                  }));
    }
  }

  private void reportLookup(AttemptId id, long storedOutcome, List<LookupHandler> handlers) {
    long earlierCount = decisionCount;
    for (LookupHandler handler : handlers) {
      if (storedOutcome == ShardState.NO_OUTCOME && decisionCount != earlierCount) {
        // An earlier handler may have rejected the id since the lookup.
        findAttempt(id, handler);
      } else {
        reportResult(id, storedOutcome, handler);
      }
    }
  }

  private void reportResult(AttemptId id, long storedOutcome, LookupHandler handler) {
    ShardAttempt attempt = getUndecidedAttempt(id);
    if (attempt == null && storedOutcome != ShardState.NO_OUTCOME) {
      attempt = new ShardAttempt(id, id.creationMicros(), TransactionTag.NONE);
      attempt.setDecided(
          storedOutcome == ShardState.ABORTED ? Aborted.UNSPECIFIED : new Committed(storedOutcome),
          log.getInheritedBatch());
    }
    // Read after the lookup: records are dropped only below bounds that are applied by then.
    LoggedBounds appliedBounds = stateMachine.getBounds();
    if (attempt != null) {
      handler.handleFound(attempt);
    } else if (id.creationMicros()
        < (isHome(id) ? appliedBounds.outcomeHorizonMicros() : appliedBounds.watermarkMicros())) {
      loopContext.countEvent("forgotten_ids");
      handler.handleForgotten();
    } else {
      handler.handleMissing();
    }
  }
}
