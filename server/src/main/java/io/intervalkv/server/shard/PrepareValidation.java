package io.intervalkv.server.shard;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.shard.ShardCommand.Accept;
import io.intervalkv.server.shard.ShardCommand.PendingWrite;
import io.intervalkv.server.statemachine.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes the interval of versions at which one prepare request can commit, and votes. Each pass
 * over the keys is atomic. A pass that meets a conflicting hold queues on that key for a bounded
 * time, holding nothing, and starts again when the key changes.
 */
final class PrepareValidation {
  /** The younger transaction of a deadlock across shards times out first, so the older commits. */
  private static final long YOUNGER_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int OLDER_WAIT_FACTOR = 3;
  private static final int WAIT_ROUND_TRIP_COUNT = 5;

  private final LeaderContext context;
  private final KeyTable keyTable;
  private final VoteLedger ledger;
  private final RecoveryService recovery;
  private final Attempt attempt;
  private final Request.Prepare request;
  private final long mapEpoch;
  private final List<Responder> responders = new ArrayList<>(1);
  private final KeyState[] states;
  private boolean isLoaded;
  private boolean isFinished;
  private boolean isTimedOut;
  private EventLoop.@Nullable Timer waitTimer;

  /** The index of the access on whose key this validation is queued, or -1. */
  private int queuedIndex = -1;

  PrepareValidation(
      LeaderContext context,
      KeyTable keyTable,
      VoteLedger ledger,
      RecoveryService recovery,
      Attempt attempt,
      Request.Prepare request,
      Responder responder) {
    this.context = context;
    this.keyTable = keyTable;
    this.ledger = ledger;
    this.recovery = recovery;
    this.attempt = attempt;
    this.request = request;
    this.mapEpoch = responder.getMapEpoch();
    this.states = new KeyState[request.accesses().size()];
    responders.add(responder);
  }

  /** Lets the validations that are queued on {@code state} run again, in their order. */
  static void wakeWaiters(LeaderContext context, KeyState state) {
    if (state.waiters != null) {
      context.eventLoop.execute(
          () -> {
            if (state.waiters != null) {
              List.copyOf(state.waiters).forEach(PrepareValidation::validate);
            }
          });
    }
  }

  void start() {
    attempt.validation = this;
    for (int index = 0; index < states.length; index++) {
      states[index] = keyTable.pinState(request.accesses().get(index).key());
    }
    keyTable.loadStates(
        states,
        () -> {
          isLoaded = true;
          if (isFinished) {
            unpinStates();
          } else {
            validate();
          }
        });
  }

  /** Adds the responder of a duplicate request. */
  void addResponder(Responder responder) {
    responders.add(responder);
  }

  /** Ends the validation after the attempt's vote or rejection was logged, and reports that. */
  void finish() {
    isFinished = true;
    if (waitTimer != null) {
      waitTimer.cancel();
    }
    leaveQueue();
    if (isLoaded) {
      unpinStates();
    }
    for (Responder responder : responders) {
      attempt.sendState(responder);
    }
  }

  private void validate() {
    if (isFinished) {
      return;
    }
    // Checked in each pass: a vote below the horizon would fall below the resolved watermark.
    if (request.id().creationMicros() < context.proposedBounds.prepareHorizonMicros()) {
      reject(AbortReason.TRANSACTION_TOO_OLD, null);
      return;
    }
    long lower = Math.max(request.sessionVersion(), context.voteFloorVersion) + 1;
    long upper = Vote.UNBOUNDED;
    Key upperKey = null;
    int blockedIndex = -1;
    for (int index = 0; index < states.length; index++) {
      KeyAccess access = request.accesses().get(index);
      KeyState state = states[index];
      if (access.isRead()) {
        long keyUpper = computeReadUpper(state, access.observedVersion());
        if (keyUpper < upper) {
          upper = keyUpper;
          upperKey = access.key();
        }
        lower = Math.max(lower, access.observedVersion() + 1);
      }
      if (access.isWrite()) {
        lower = Math.max(lower, Math.max(state.getLatestRow().version(), state.readVersion) + 1);
      }
      if (blockedIndex < 0 && isBlocked(index)) {
        blockedIndex = index;
      }
    }
    if (isTimedOut && blockedIndex >= 0) {
      reject(AbortReason.WRITE_CONFLICT, states[blockedIndex].key);
    } else if (lower > upper) {
      reject(AbortReason.STALE_READ, upperKey);
    } else if (blockedIndex < 0) {
      vote(lower, upper);
    } else {
      joinQueue(blockedIndex);
    }
  }

  /** Returns the highest version at which the key certainly has the value that was read. */
  private long computeReadUpper(KeyState state, long observedVersion) {
    long successorVersion = state.findSuccessorVersion(observedVersion, context.voteFloorVersion);
    if (successorVersion != KeyState.CURRENT) {
      // An undecided writer is above the latest row, so it cannot lower this bound.
      return successorVersion - 1;
    }
    // Until the timeout, a writer blocks the pass instead: it may abort, or commit above its lower.
    return isTimedOut && state.writer != null
        ? state.writer.getAccept().vote().lower() - 1
        : Vote.UNBOUNDED;
  }

  private boolean isBlocked(int index) {
    KeyAccess access = request.accesses().get(index);
    KeyState state = states[index];
    if (isTimedOut) {
      return access.isWrite() && state.findConflictingHolder(true) != null;
    }
    return (state.findConflictingHolder(access.isWrite()) != null
            || hasEarlierWaiter(state, access))
        && (access.isWrite() || isCurrent(index));
  }

  /** Keeps the queue first-in first-out, so that a stream of readers cannot starve a writer. */
  private boolean hasEarlierWaiter(KeyState state, KeyAccess access) {
    if (state.waiters == null) {
      return false;
    }
    for (PrepareValidation waiter : state.waiters) {
      if (waiter.equals(this)) {
        return false;
      }
      if (access.isWrite() || waiter.request.accesses().get(waiter.queuedIndex).isWrite()) {
        return true;
      }
    }
    return false;
  }

  private boolean isCurrent(int index) {
    long observedVersion = request.accesses().get(index).observedVersion();
    return states[index].findSuccessorVersion(observedVersion, context.voteFloorVersion)
        == KeyState.CURRENT;
  }

  private void joinQueue(int index) {
    KeyState state = states[index];
    if (queuedIndex != index) {
      leaveQueue();
      if (state.waiters == null) {
        state.waiters = new ArrayList<>();
      }
      state.waiters.add(this);
      queuedIndex = index;
    }
    Attempt holder = state.findConflictingHolder(request.accesses().get(index).isWrite());
    if (holder != null) {
      recovery.markBlocking(holder);
    }
    if (waitTimer == null) {
      context.loop.countEvent("prepare_waits");
      long waitNanos =
          Math.max(YOUNGER_WAIT_NANOS, WAIT_ROUND_TRIP_COUNT * context.loop.getRoundTripNanos());
      boolean isOlder = holder != null && attempt.startMicros < holder.startMicros;
      waitTimer =
          context.schedule(
              isOlder ? OLDER_WAIT_FACTOR * waitNanos : waitNanos, this::handleTimeout);
    }
  }

  private void handleTimeout() {
    context.loop.countEvent("prepare_wait_timeouts");
    isTimedOut = true;
    validate();
  }

  private void leaveQueue() {
    if (queuedIndex < 0) {
      return;
    }
    KeyState state = states[queuedIndex];
    queuedIndex = -1;
    List<PrepareValidation> waiters = Objects.requireNonNull(state.waiters);
    boolean wasFirst = waiters.getFirst().equals(this);
    waiters.remove(this);
    if (waiters.isEmpty()) {
      state.waiters = null;
    } else if (wasFirst) {
      wakeWaiters(context, state);
    }
  }

  private void vote(long lower, long upper) {
    List<Key> heldReads = new ArrayList<>();
    List<PendingWrite> writes = new ArrayList<>();
    for (int index = 0; index < states.length; index++) {
      KeyAccess access = request.accesses().get(index);
      if (access.isWrite()) {
        writes.add(
            new PendingWrite(access.key(), states[index].getLatestRow().version(), access.value()));
      } else if (isCurrent(index)) {
        // Also below an undecided writer: if that aborts, the next one may have a smaller lower.
        heldReads.add(access.key());
      }
    }
    ledger.logVote(
        attempt,
        new Accept(
            request.id(),
            mapEpoch,
            request.decisionFunctionVersion(),
            request.participants(),
            new Vote(lower, upper, context.loop.getClusterMicros()),
            heldReads,
            writes));
    recovery.watchVote(attempt, request);
    finish();
  }

  private void reject(AbortReason reason, @Nullable Key key) {
    ledger.logRejection(attempt, new Aborted(reason, key), /* isFromResolver= */ false);
  }

  private void unpinStates() {
    for (KeyState state : states) {
      keyTable.unpinState(state);
    }
  }
}
