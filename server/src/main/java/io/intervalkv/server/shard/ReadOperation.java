package io.intervalkv.server.shard;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import org.jspecify.annotations.Nullable;

/**
 * The steps that all reads share. A read promises its version at once, so that later writers are
 * ordered after it. It then waits for its barrier to commit and for the undecided writers that may
 * precede it.
 */
abstract class ReadOperation {
  final LeaderContext context;
  final Responder responder;

  /** Whether the result must include every commit that was acknowledged before the request. */
  final boolean isLatest;

  private long version;
  private boolean isFirstRound = true;
  private long maxAwaitedCommitVersion;
  private int pendingStepCount;
  private boolean isStarting;
  private @Nullable String blockedMessage;

  ReadOperation(LeaderContext context, Responder responder, long sessionVersion, long atVersion) {
    this.context = context;
    this.responder = responder;
    this.isLatest = atVersion == Request.Read.LATEST;
    this.version = isLatest ? context.computeFreshVersion(sessionVersion) : atVersion;
  }

  /**
   * Makes the promise for {@link #getVersion}, and calls {@link #waitForWriter} for each writer.
   */
  abstract void promiseVersion();

  /** Returns whether the result needs a promise at the commit versions of the awaited writers. */
  abstract boolean isSecondRoundNeeded();

  /** Sends the result. Every write at or below the version is now decided and installed. */
  abstract void sendResult();

  /** Names the keys of this read that the undecided {@code writer} holds, for an error message. */
  abstract String describeHeldKeys(Attempt writer);

  /** Releases what the read holds. Called once, after {@link #sendResult} or a failure. */
  void releaseResources() {}

  final long getVersion() {
    return version;
  }

  final void start() {
    pendingStepCount = 1;
    isStarting = true;
    promiseVersion();
    // The commit of the barrier proves leadership, and binds later leaders to the promise.
    if ((isLatest && isFirstRound) || version > context.applied.getMaxVersion()) {
      context.raiseProposedMaxVersion(version);
      context.log.joinBarrier(version).runAfterApplied(addStep(Phase.REPLICATION));
    }
    isStarting = false;
    finishStep();
  }

  /** Delays the result until the returned action has run. */
  final Runnable addStep(Phase phase) {
    pendingStepCount++;
    return () -> {
      if (!isStarting) {
        responder.endPhase(phase, null);
      }
      finishStep();
    };
  }

  final void waitForWriter(Attempt writer) {
    waitForWriter(writer, null);
  }

  final void waitForWriter(Attempt writer, @Nullable Key key) {
    // A latest read waits for any writer, because its commit may be acknowledged already.
    if ((isLatest && isFirstRound) || writer.getLower() <= version) {
      pendingStepCount++;
      context.recovery.waitForDecision(writer, new WriterWait(writer.createBlocker(key)));
    }
  }

  private final class WriterWait implements Attempt.DecisionWaiter {
    private final Blocker blocker;

    WriterWait(Blocker blocker) {
      this.blocker = blocker;
    }

    @Override
    public void handleDecision(Decision decision) {
      responder.endPhase(Phase.KEY_WAIT, blocker);
      if (decision instanceof Committed committed) {
        maxAwaitedCommitVersion = Math.max(maxAwaitedCommitVersion, committed.version());
      }
      finishStep();
    }

    @Override
    public void handleTimeout(Attempt writer) {
      responder.endPhase(Phase.KEY_WAIT, blocker);
      blockedMessage = describeHeldKeys(writer) + " is held by the undecided attempt " + writer.id;
      finishStep();
    }
  }

  private void finishStep() {
    if (--pendingStepCount > 0) {
      return;
    }
    if (blockedMessage != null) {
      context.loop.countEvent("reads_blocked_too_long");
      responder.sendReply(new Reply.Failure(ErrorCode.OVERLOADED, blockedMessage));
    } else if (isLatest
        && isFirstRound
        && maxAwaitedCommitVersion > version
        && isSecondRoundNeeded()) {
      context.loop.countEvent("reads_with_second_round");
      isFirstRound = false;
      version = maxAwaitedCommitVersion;
      start();
      return;
    } else {
      sendResult();
    }
    releaseResources();
  }

  /**
   * Refuses the read and returns true if garbage collection or a restore has passed its version, or
   * a restore has locked the shard. Called after the rows were read, because that may happen while
   * the read waits.
   */
  final boolean refuseIfUnreadable() {
    Reply.Failure refusal = context.restoreLock.checkAccess(responder.getRestoreRunId());
    if (refusal != null) {
      responder.sendReply(refusal);
      return true;
    }
    long gcVersion =
        Math.max(context.applied.getBounds().gcVersion(), context.restoreLock.getMinVersion());
    if (version >= gcVersion) {
      return false;
    }
    context.loop.countEvent("reads_below_gc_version");
    responder.sendReply(
        RequestChecker.createTooOld(version, gcVersion, context.proposedEarlyCollection));
    return true;
  }
}
