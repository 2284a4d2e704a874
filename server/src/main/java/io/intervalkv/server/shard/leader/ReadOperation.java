package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.KeyHolder;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.server.time.TimeReading;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps that all reads share. A read promises its version at once, so that later writers are
 * ordered after it. It then waits for its barrier to commit and for the undecided writers that may
 * precede it.
 */
abstract class ReadOperation implements Runnable {
  final ReadCoordinator coordinator;
  final Responder responder;

  /** Whether the result must include every commit that was acknowledged before the request. */
  boolean isLatest;

  /** See {@link Request.Read#silentShardIds}. */
  private final List<Integer> silentShardIds;

  /** The time from which a latest read has selected its version; otherwise null. */
  private @Nullable TimeReading reading;

  private long version;
  private boolean isFirstRound = true;
  private long maxAwaitedCommitVersion;
  private int pendingStepCount;
  private boolean isStarting;
  private boolean isAwaitingStalledWriter;
  private Reply.@Nullable Failure blockedFailure;

  ReadOperation(
      ReadCoordinator coordinator,
      Responder responder,
      long sessionVersion,
      long atVersion,
      List<Integer> silentShardIds) {
    this.coordinator = coordinator;
    this.responder = responder;
    this.silentShardIds = silentShardIds;
    long readVersion = silentShardIds.isEmpty() ? atVersion : sessionVersion;
    this.isLatest = readVersion == Request.Read.LATEST;
    this.reading = isLatest ? coordinator.readClusterTime() : null;
    this.version = coordinator.selectVersion(sessionVersion, readVersion);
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
  abstract String describeHeldKeys(KeyHolder writer);

  /** Releases what the read holds. Called once, after {@link #sendResult} or a failure. */
  void releaseResources() {}

  /** Reports that the read depends on a writer that may stay undecided for a whole outage. */
  void handleStalledWriter() {}

  /**
   * Returns whether the read continues without the keys of {@code writer}, whose wait has expired.
   * It then fails itself if its result needs them.
   */
  boolean tryExcludeWriter(KeyHolder writer) {
    return false;
  }

  /** See {@link Reply.ReadReply#isVersionInDoubt}. */
  final boolean isVersionInDoubt() {
    return isUnsynchronized() || (isLatest && coordinator.isVersionQueryRequired());
  }

  /** Returns whether a latest read has selected its version without an upper bound of the time. */
  final boolean isUnsynchronized() {
    return reading != null && !reading.isSynchronized();
  }

  final long getVersion() {
    return version;
  }

  final void startRound() {
    runRound(null);
  }

  /** Starts a latest read that has logged {@code barrier} at its arrival, and then waited. */
  final void startAfterWait(ReadBarrier barrier) {
    // Writers that the read would have awaited at its arrival may have been decided since.
    maxAwaitedCommitVersion = coordinator.selectVersion(0, Request.Read.LATEST);
    reading = barrier.reading();
    version = Math.max(barrier.version(), coordinator.getCoveredVersion());
    runRound(barrier);
  }

  private void runRound(@Nullable ReadBarrier loggedBarrier) {
    pendingStepCount = 1;
    isStarting = true;
    isAwaitingStalledWriter = false;
    promiseVersion();
    if (loggedBarrier != null) {
      pendingStepCount++;
      loggedBarrier.batch().runAfterApplied(this);
    } else if ((isLatest && isFirstRound) || !coordinator.isCovered(version)) {
      pendingStepCount++;
      coordinator.waitForBarrier(version, this);
    }
    isStarting = false;
    finishStep();
  }

  /** Delays the result until the returned action has run. */
  final Runnable addStep(Phase phase) {
    pendingStepCount++;
    return () -> finishPhase(phase);
  }

  /** Reports the commit of the barrier. */
  @Override
  public final void run() {
    finishPhase(Phase.REPLICATION);
  }

  private void finishPhase(Phase phase) {
    if (!isStarting) {
      responder.endPhase(phase, null);
    }
    finishStep();
  }

  /** Returns whether the read will fail, so that it need not visit further writers. */
  final boolean hasFailed() {
    return blockedFailure != null;
  }

  /**
   * Waits for at most one stalled writer, and treats the waits for other ones as expired. An outage
   * would otherwise cost the product of its reads and its writers.
   */
  final void waitForWriter(KeyHolder writer, @Nullable Key key) {
    // A latest read waits for any writer, because its commit may be acknowledged already.
    if (!(isLatest && isFirstRound) && writer.getLower() > version) {
      return;
    }
    boolean isStalled = coordinator.isStalled(writer);
    if (isStalled) {
      handleStalledWriter();
    }
    if (hasFailed()) {
      return;
    }
    if (isStalled && isAwaitingStalledWriter) {
      expireWait(writer);
    } else if (coordinator.isOverdue(writer) && !responder.tryMarkBlocked()) {
      recordBlockedFailure(ErrorCode.QUEUE_FULL, writer);
    } else {
      isAwaitingStalledWriter |= isStalled;
      pendingStepCount++;
      coordinator.waitForDecision(writer, new WriterWait(writer.createBlocker(key)));
    }
  }

  private void expireWait(KeyHolder writer) {
    if (!tryExcludeWriter(writer)) {
      recordBlockedFailure(ErrorCode.WAIT_EXPIRED, writer);
    }
  }

  private void recordBlockedFailure(ErrorCode code, KeyHolder writer) {
    if (blockedFailure == null) {
      blockedFailure = createBlockedFailure(code, writer);
    }
  }

  final Reply.Failure createBlockedFailure(ErrorCode code, KeyHolder writer) {
    return new Reply.Failure(
        code, describeHeldKeys(writer) + " is held by the undecided attempt " + writer.getId());
  }

  final void sendBlockedFailure(Reply.Failure failure) {
    coordinator.countEvent("reads_blocked_too_long");
    responder.sendReply(failure);
  }

  private final class WriterWait implements KeyHolder.DecisionWaiter {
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
    public void handleTimeout(KeyHolder writer) {
      responder.endPhase(Phase.KEY_WAIT, blocker);
      expireWait(writer);
      finishStep();
    }
  }

  private void startLatestRound() {
    isLatest = true;
    reading = coordinator.readClusterTime();
    version = coordinator.selectVersion(version, Request.Read.LATEST);
    startRound();
  }

  private void finishStep() {
    if (--pendingStepCount > 0) {
      return;
    }
    if (blockedFailure != null) {
      sendBlockedFailure(blockedFailure);
    } else if (isFirstRound && reading != null && coordinator.isTimeDisproved(reading)) {
      // The version may be below an acknowledged commit, and would bound a snapshot or a commit.
      coordinator.countEvent("reads_with_disproved_time");
      startLatestRound();
      return;
    } else if (!isLatest
        && !silentShardIds.isEmpty()
        && coordinator.mayHaveMissedCommit(version, silentShardIds)) {
      // Each writer that was undecided during the version query has been awaited by now.
      coordinator.countEvent("reads_with_uncovered_version");
      startLatestRound();
      return;
    } else if (isLatest
        && isFirstRound
        && maxAwaitedCommitVersion > version
        && isSecondRoundNeeded()) {
      coordinator.countEvent("reads_with_second_round");
      isFirstRound = false;
      version = maxAwaitedCommitVersion;
      startRound();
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
    Reply.Failure refusal = coordinator.checkReadable(version, responder.getRestoreRunId());
    if (refusal != null) {
      responder.sendReply(refusal);
    }
    return refusal != null;
  }
}
