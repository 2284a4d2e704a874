package io.intervalkv.server.shard;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.shard.ShardCommand.PendingAdd;
import io.intervalkv.server.shard.ShardCommand.PendingWrite;
import io.intervalkv.server.statemachine.Responder;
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
 * Takes one prepare request to its vote or rejection. It loads what the validation needs, and runs
 * a {@link ValidationPass}. If that is blocked, it queues for a bounded time, holding nothing, and
 * runs another pass after each change.
 */
final class PrepareValidation {
  /** The younger transaction of a deadlock across shards times out first, so the older commits. */
  private static final long YOUNGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int OLDER_WAIT_FACTOR = 3;
  private static final int WAIT_ROUND_TRIP_COUNT = 5;

  final Request.Prepare request;
  final long restoreRunId;

  /** The states of the request's accesses, in their order. */
  final KeyState[] states;

  final List<ScanCheck> scanChecks;
  private final LeaderContext context;
  private final Attempt attempt;
  private final long mapEpoch;
  private final List<Responder> responders = new ArrayList<>(1);
  private @Nullable ValueStaging staging;
  private int pendingLoadCount;
  private boolean isFinished;
  private boolean isLoadDeferred;
  private boolean isTimedOut;
  private EventLoop.@Nullable Timer waitTimer;
  private ValidationPass.@Nullable WaitReason waitReason;

  PrepareValidation(
      LeaderContext context, Attempt attempt, Request.Prepare request, Responder responder) {
    this.context = context;
    this.attempt = attempt;
    this.request = request;
    this.restoreRunId = responder.getRestoreRunId();
    this.mapEpoch = responder.getMapEpoch();
    this.states = new KeyState[request.accesses().size()];
    this.scanChecks = request.scans().isEmpty() ? List.of() : new ArrayList<>();
    responders.add(responder);
  }

  void start() {
    attempt.validation = this;
    attempt.tag = request.tag();
    pendingLoadCount = 1 + request.scans().size();
    for (int index = 0; index < states.length; index++) {
      states[index] = context.keys.pinState(request.accesses().get(index).key());
    }
    Map<Key, ScanCheck.NewWrites> newWritesByPartition =
        request.scans().isEmpty() ? Map.of() : new HashMap<>();
    for (ScanAccess scan : request.scans()) {
      ScanCheck check =
          new ScanCheck(
              context,
              scan,
              newWritesByPartition.computeIfAbsent(
                  scan.range().partition(), _ -> new ScanCheck.NewWrites()));
      scanChecks.add(check);
      check.loadEarlierWrites(this::finishLoad);
    }
    staging = ValueStaging.createIfLarge(context, request, this::finishLoad);
    if (staging != null) {
      pendingLoadCount++;
      staging.logFragments();
    }
    context.keys.loadStates(states, this::finishLoad);
    isLoadDeferred = true;
  }

  private void finishLoad() {
    if (--pendingLoadCount > 0) {
      return;
    }
    if (isFinished) {
      releaseStates();
    } else {
      if (isLoadDeferred) {
        responders.getFirst().endPhase(Phase.STORAGE, null);
      }
      runPass();
    }
  }

  /** Adds the responder of a duplicate request. */
  void addResponder(Responder responder) {
    responders.add(responder);
  }

  /** Returns what this validation is queued for. */
  ValidationPass.WaitReason getWaitReason() {
    return Objects.requireNonNull(waitReason, "validation is not queued");
  }

  /** Ends the validation after the attempt's vote or rejection was logged, and reports that. */
  void finishValidation() {
    isFinished = true;
    if (staging != null) {
      staging.cancel();
    }
    if (waitTimer != null) {
      waitTimer.cancel();
    }
    leaveQueue();
    if (pendingLoadCount == 0) {
      releaseStates();
    }
    // From now on the holds protect the keys, and the next owner's read waits for the decision.
    context.intents.updateIntents(request.intentOwnerId(), /* isRelease= */ true);
    for (Responder responder : responders) {
      attempt.sendState(responder);
    }
  }

  void runPass() {
    if (isFinished) {
      return;
    }
    // Checked in each pass: a vote below the horizon would fall below the resolved watermark.
    if (request.id().creationMicros() < context.proposedBounds.prepareHorizonMicros()) {
      rejectAttempt(new Aborted(AbortReason.TRANSACTION_TOO_OLD, null));
      return;
    }
    ValidationPass pass = new ValidationPass(context, this, isTimedOut);
    pass.checkAccesses();
    Aborted rejection = pass.getRejection();
    ValidationPass.WaitReason newReason = pass.getWaitReason();
    if (rejection != null) {
      rejectAttempt(rejection);
    } else if (newReason != null) {
      joinQueue(newReason);
    } else {
      acceptAttempt(pass.createVote());
    }
  }

  private void joinQueue(ValidationPass.WaitReason newReason) {
    if (waitReason == null || !waitReason.queue().equals(newReason.queue())) {
      // Joined first: leaving may drop a partition whose queue is empty.
      newReason.queue().addWaiter(this);
      leaveQueue();
    }
    waitReason = newReason;
    Attempt holder = newReason.holder();
    if (holder != null) {
      context.recovery.markBlocking(holder);
    }
    if (waitTimer == null) {
      context.loop.countEvent("prepare_waits");
      context.contention.recordConflict(newReason.key());
      long waitNanos =
          Math.max(YOUNGER_WAIT_NANOS, WAIT_ROUND_TRIP_COUNT * context.roundTrip.getNanos());
      boolean isOlder = holder != null && attempt.startMicros < holder.startMicros;
      waitTimer =
          context.schedule(
              isOlder ? OLDER_WAIT_FACTOR * waitNanos : waitNanos, this::handleTimeout);
    }
  }

  private void handleTimeout() {
    context.loop.countEvent("prepare_wait_timeouts");
    isTimedOut = true;
    runPass();
  }

  private void leaveQueue() {
    if (waitReason != null) {
      Attempt holder = waitReason.holder();
      responders
          .getFirst()
          .endPhase(
              Phase.KEY_WAIT,
              holder == null
                  ? new Blocker(waitReason.key(), null, TransactionTag.NONE)
                  : holder.createBlocker(waitReason.key()));
      waitReason.queue().removeWaiter(this);
      context.ranges.handleChange(waitReason.key());
      waitReason = null;
    }
  }

  private void acceptAttempt(Vote vote) {
    List<Key> heldReads = new ArrayList<>();
    List<PendingWrite> writes = new ArrayList<>();
    List<PendingAdd> adds = new ArrayList<>();
    for (int index = 0; index < states.length; index++) {
      KeyAccess access = request.accesses().get(index);
      if (access.add() != null) {
        adds.add(new PendingAdd(access.key(), access.add()));
      } else if (access.isWrite()) {
        writes.add(
            new PendingWrite(access.key(), states[index].getLatestRow().version(), access.value()));
      } else if (states[index].findSuccessorVersion(
              access.observedVersion(), context.voteFloorVersion)
          == KeyState.CURRENT) {
        // Also below an undecided writer: if that aborts, the next one may have a smaller lower.
        heldReads.add(access.key());
      }
    }
    // A range is held even if it was overwritten: its other keys can still get lower versions.
    List<ScanRange> heldRanges =
        scanChecks.isEmpty() ? List.of() : request.scans().stream().map(ScanAccess::range).toList();
    context.ledger.logVote(
        attempt,
        new Accept(
            request.id(),
            mapEpoch,
            request.decisionFunctionVersion(),
            request.participants(),
            vote,
            heldReads,
            heldRanges,
            writes,
            adds),
        /* isStaged= */ staging != null);
    context.recovery.watchVote(attempt, request);
    finishValidation();
  }

  private void rejectAttempt(Aborted rejection) {
    if (rejection.key() != null) {
      context.contention.recordConflict(rejection.key());
    }
    context.ledger.logRejection(attempt, rejection, /* isFromResolver= */ false);
  }

  private void releaseStates() {
    for (KeyState state : states) {
      context.keys.unpinState(state);
    }
    scanChecks.forEach(ScanCheck::close);
  }
}
