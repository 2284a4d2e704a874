package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.loop.ParticipantMonitor.Availability;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.EffectiveRoundTrip;
import io.intervalkv.server.shard.concurrency.KeyHolder;
import io.intervalkv.server.shard.concurrency.ShardAttempt;
import io.intervalkv.server.shard.concurrency.Validation;
import io.intervalkv.server.shard.concurrency.Validator;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.concurrency.VoteLedger;
import io.intervalkv.server.shard.concurrency.WaitQueue.WaitReason;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes each new prepare request to its vote or rejection. It loads what the validation needs, and
 * runs a pass of the {@link Validator}. If that is blocked, the request queues for a bounded time,
 * holding nothing, and gets another pass after each change.
 */
final class PrepareService {
  /** The younger transaction of a deadlock across shards times out first, so the older commits. */
  private static final long YOUNGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int OLDER_WAIT_FACTOR = 3;
  private static final int WAIT_ROUND_TRIP_COUNT = 5;
  private static final long PROBE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final LoopContext loopContext;
  private final ScopedEventLoop term;
  private final ShardSettings settings;
  private final CommandLog log;
  private final VersionBounds bounds;
  private final Validator validator;
  private final VoteLedger ledger;
  private final EffectiveRoundTrip roundTrip;
  private final RestoreLock restoreLock;
  private final ContentionTracker contention;
  private final IntentTable intents;
  private final DecisionRecorder decisions;
  private final RecoveryService recovery;
  private final ParticipantRequester participantRequester;

  /** The validations that wait for a load or in a queue. Most finish without either. */
  private final Map<AttemptId, PrepareOperation> waitingOperations = new HashMap<>();

  PrepareService(
      LoopContext loopContext,
      ScopedEventLoop term,
      ShardSettings settings,
      CommandLog log,
      VersionBounds bounds,
      Validator validator,
      VoteLedger ledger,
      EffectiveRoundTrip roundTrip,
      RestoreLock restoreLock,
      ContentionTracker contention,
      IntentTable intents,
      DecisionRecorder decisions,
      RecoveryService recovery,
      ParticipantRequester participantRequester) {
    this.loopContext = loopContext;
    this.term = term;
    this.settings = settings;
    this.log = log;
    this.bounds = bounds;
    this.validator = validator;
    this.ledger = ledger;
    this.roundTrip = roundTrip;
    this.restoreLock = restoreLock;
    this.contention = contention;
    this.intents = intents;
    this.decisions = decisions;
    this.recovery = recovery;
    this.participantRequester = participantRequester;
  }

  /**
   * Sends the present vote or decision once its entry is committed. Before that, a change of leader
   * could lose it, and the next leader could answer differently.
   */
  void sendState(ShardAttempt attempt, Responder responder) {
    attempt
        .getBatch()
        .runAfterApplied(new PendingStateReply(decisions, attempt, attempt.getState(), responder));
  }

  /** Validates the first request of the new {@code attempt}. */
  void startValidation(ShardAttempt attempt, Request.Prepare request, Responder responder) {
    AbortReason reason = findEarlyRejection(request);
    if (reason != null) {
      decisions.logRejection(attempt, new Aborted(reason, null), /* isFromResolver= */ false);
      sendState(attempt, responder);
      return;
    }
    PrepareOperation operation = new PrepareOperation(attempt, request, responder);
    operation.startLoads();
    if (attempt.isValidating()) {
      waitingOperations.put(attempt.getId(), operation);
    }
  }

  private @Nullable AbortReason findEarlyRejection(Request.Prepare request) {
    if (bounds.isFutureVersion(request.sessionVersion())) {
      return AbortReason.FUTURE_VERSION;
    }
    return needsUnavailableShard(request) ? AbortReason.SHARD_UNAVAILABLE : null;
  }

  private boolean needsUnavailableShard(Request.Prepare request) {
    return !validator.canWaitFor(request.participants())
        || participantRequester.checkAvailability(request) == Availability.UNAVAILABLE;
  }

  /** Like {@link #sendState}, but answers together with the first request if that is validating. */
  void sendStateAfterValidation(ShardAttempt attempt, Responder responder) {
    if (attempt.isValidating()) {
      getOperation(attempt).addResponder(responder);
    } else {
      sendState(attempt, responder);
    }
  }

  /** Rejects the validating {@code attempt}, so that it never votes. */
  void abortValidation(ShardAttempt attempt, Aborted rejection, boolean isFromResolver) {
    decisions.logRejection(attempt, rejection, isFromResolver);
    getOperation(attempt).finishValidation();
  }

  private PrepareOperation getOperation(ShardAttempt attempt) {
    return Objects.requireNonNull(
        waitingOperations.get(attempt.getId()), "attempt has no validation");
  }

  private final class PrepareOperation extends Validation {
    private final ShardAttempt attempt;
    private final Responder responder;

    /** Those of repeated requests; null if there are none. */
    private @Nullable List<Responder> laterResponders;

    private @Nullable ValueStaging staging;
    private EventLoop.@Nullable Timer waitTimer;
    private int pendingLoadCount;

    /** Whether {@link #startLoads} has returned, so that any further step follows a wait. */
    private boolean isDeferred;

    private boolean isTimedOut;

    PrepareOperation(ShardAttempt attempt, Request.Prepare request, Responder responder) {
      super(request);
      this.attempt = attempt;
      this.responder = responder;
    }

    void addResponder(Responder laterResponder) {
      if (laterResponders == null) {
        laterResponders = new ArrayList<>();
      }
      laterResponders.add(laterResponder);
    }

    void startLoads() {
      pendingLoadCount = 1;
      validator.openValidation(this);
      long sizeBytes = ValueStaging.countKeyAndValueBytes(getRequest());
      if (canAdmitVote(sizeBytes)) {
        startStaging(sizeBytes);
      } else {
        loopContext.countEvent("prepare_probe_waits");
        long waitNanos = responder.tryMarkLeaderless() ? ParticipantMonitor.PROBE_TIMEOUT_NANOS : 0;
        awaitParticipants(sizeBytes, term.getMonotonicNanos() + waitNanos, addPendingLoad());
      }
      validator.loadRows(this);
      finishLoad();
      isDeferred = true;
    }

    /**
     * A vote cannot be dropped, and holds its keys until all participants answer. So one beyond the
     * budget, or with a suspected participant, needs evidence that it will be decided.
     */
    private boolean canAdmitVote(long sizeBytes) {
      return participantRequester.canAdmitVote(sizeBytes, getRequest().participants())
          && participantRequester.checkAvailability(getRequest()) == Availability.PRESUMED;
    }

    private void awaitParticipants(long sizeBytes, long deadlineNanos, Runnable completion) {
      term.schedule(
          PROBE_POLL_NANOS,
          () -> {
            if (!attempt.isValidating()) {
              completion.run();
            } else if (canAdmitVote(sizeBytes)) {
              startStaging(sizeBytes);
              completion.run();
            } else if (term.getMonotonicNanos() >= deadlineNanos
                || needsUnavailableShard(getRequest())) {
              rejectAttempt(new Aborted(AbortReason.SHARD_UNAVAILABLE, null));
              completion.run();
            } else {
              awaitParticipants(sizeBytes, deadlineNanos, completion);
            }
          });
    }

    private void startStaging(long sizeBytes) {
      int fragmentBytes = settings.valueFragmentBytes();
      if (ValueStaging.isStagingNeeded(sizeBytes, fragmentBytes)) {
        staging = new ValueStaging(loopContext, log, fragmentBytes, getRequest(), addPendingLoad());
        staging.logFragments();
      }
    }

    @Override
    protected Runnable addPendingLoad() {
      pendingLoadCount++;
      return this::finishLoad;
    }

    private void finishLoad() {
      if (--pendingLoadCount > 0) {
        return;
      }
      if (!attempt.isValidating()) {
        validator.closeValidation(this);
        return;
      }
      if (isDeferred) {
        responder.endPhase(Phase.STORAGE, null);
      }
      runPass();
    }

    @Override
    public void handleWakeup() {
      if (attempt.isValidating()) {
        runPass();
      }
    }

    private void handleTimeout() {
      loopContext.countEvent("prepare_wait_timeouts");
      isTimedOut = true;
      handleWakeup();
    }

    private void runPass() {
      // The horizon may have advanced, and a restore may have locked the shard, during a wait.
      if (bounds.isBelowPrepareHorizon(attempt.getId())) {
        rejectAttempt(new Aborted(AbortReason.TRANSACTION_TOO_OLD, null));
        return;
      }
      if (!restoreLock.isVoteAllowed(responder.getRestoreRunId())) {
        rejectAttempt(new Aborted(AbortReason.RESTORE_IN_PROGRESS, null));
        return;
      }
      Validator.Pass pass = validator.runPass(this, restoreLock.getMinVersion(), isTimedOut);
      Aborted rejection = pass.getRejection();
      WaitReason reason = pass.getWaitReason();
      if (rejection != null) {
        rejectAttempt(rejection);
      } else if (reason != null) {
        joinQueue(reason);
      } else {
        TimeReading reading = loopContext.readClusterTime();
        ledger.logVote(
            attempt,
            this,
            pass.createVote(),
            reading,
            responder.getMapEpoch(),
            /* isStaged= */ staging != null);
        recovery.watchVote(attempt, getRequest(), roundTrip.getMeanUndecidedNanos());
        finishValidation();
      }
    }

    private void joinQueue(WaitReason reason) {
      WaitReason previousReason = findWaitReason();
      if (previousReason != null && !previousReason.queue().equals(reason.queue())) {
        endWaitPhase(previousReason);
      }
      validator.joinQueue(this, reason);
      KeyHolder holder = reason.holder();
      if (holder != null) {
        recovery.markBlocking(holder);
      }
      if (waitTimer == null) {
        loopContext.countEvent("prepare_waits");
        contention.recordConflict(reason.key());
        long waitNanos = Math.max(YOUNGER_WAIT_NANOS, WAIT_ROUND_TRIP_COUNT * roundTrip.getNanos());
        boolean isOlder = holder != null && attempt.getStartMicros() < holder.getStartMicros();
        waitTimer =
            term.schedule(isOlder ? OLDER_WAIT_FACTOR * waitNanos : waitNanos, this::handleTimeout);
      }
    }

    private void endWaitPhase(WaitReason reason) {
      KeyHolder holder = reason.holder();
      responder.endPhase(
          Phase.KEY_WAIT,
          holder == null
              ? new Blocker(reason.key(), null, TransactionTag.NONE)
              : holder.createBlocker(reason.key()));
    }

    private void rejectAttempt(Aborted rejection) {
      if (rejection.key() != null) {
        contention.recordConflict(rejection.key());
      }
      decisions.logRejection(attempt, rejection, /* isFromResolver= */ false);
      finishValidation();
    }

    /** Ends the validation after the attempt's vote or rejection was logged, and reports that. */
    void finishValidation() {
      if (isDeferred) {
        waitingOperations.remove(attempt.getId());
      }
      if (staging != null) {
        staging.cancelStaging();
      }
      if (waitTimer != null) {
        waitTimer.cancel();
      }
      WaitReason reason = findWaitReason();
      if (reason != null) {
        endWaitPhase(reason);
        validator.leaveQueue(this);
      }
      if (pendingLoadCount == 0) {
        validator.closeValidation(this);
      }
      // From now on the holds protect the keys, and the next owner's read waits for the decision.
      intents.updateIntents(getRequest().intentOwnerId(), /* isRelease= */ true);
      sendState(attempt, responder);
      if (laterResponders != null) {
        laterResponders.forEach(laterResponder -> sendState(attempt, laterResponder));
      }
    }
  }
}
