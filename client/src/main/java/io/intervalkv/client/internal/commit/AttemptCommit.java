package io.intervalkv.client.internal.commit;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.internal.attempt.AccessSet;
import io.intervalkv.client.internal.attempt.Admission;
import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.KeyEntry;
import io.intervalkv.client.internal.attempt.ReadCall;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.transport.diagnostics.Stage;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one commit, in the order of this file. Each calls the next one, usually at once.
 * Only the {@link CommitCoordinator} sends writes, so every earlier failure is a definite abort.
 * Confined to the event loop.
 */
public final class AttemptCommit {
  /** Shards reject an older id, or answer that they may have forgotten it. */
  private static final long MAX_ID_AGE_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final AttemptState attempt;
  private final Session session;
  private final AccessSet accesses;
  private final long deadlineNanos;
  private final Consumer<CommitResult> resultHandler;

  private AttemptCommit(
      AttemptState attempt, long deadlineNanos, Consumer<CommitResult> resultHandler) {
    this.attempt = attempt;
    this.session = attempt.session;
    this.accesses = attempt.accesses;
    this.deadlineNanos = deadlineNanos;
    this.resultHandler =
        result -> {
          attempt.admission.finishCommit();
          resultHandler.accept(result);
        };
  }

  /** May call {@code resultHandler} before it returns. */
  public static void startCommit(
      AttemptState attempt, long deadlineNanos, Consumer<CommitResult> resultHandler) {
    attempt.cancelCalls();
    new AttemptCommit(attempt, deadlineNanos, resultHandler).checkRoleAndTokens();
  }

  private void checkRoleAndTokens() {
    if (!accesses.hasWrites()) {
      claimBlindWrites();
    } else if (!session.getRole().includesRole(AccessRole.CLIENT)) {
      // A shard's denial of a prepare request is no vote, and it also denies the outcome query.
      String denial = session.getRole().describeDenial("a write", AccessRole.CLIENT);
      attempt.intents.endClaims();
      resultHandler.accept(new CommitResult.Aborted(AbortReason.PERMISSION_DENIED, null, denial));
    } else if (attempt.hasInheritedVersion()) {
      attempt.applyInheritedVersion(deadlineNanos, this::renewServerTime);
    } else {
      renewServerTime();
    }
  }

  private void renewServerTime() {
    if (attempt.getReadFailure() != null || session.getRouter().canCreateId()) {
      admitCommit();
    } else {
      int shardId = session.findShardId(Objects.requireNonNull(accesses.getFirstKey()));
      session.getServerTimeQuery().runAfterReport(shardId, deadlineNanos, this::admitCommit);
    }
  }

  private void admitCommit() {
    Admission admission = attempt.admission;
    if (attempt.getReadFailure() != null) {
      claimBlindWrites();
    } else if (admission.isCommitTooLate(accesses, deadlineNanos)) {
      refuseCommit(Admission.createLateRefusal());
    } else if (admission.tryAdmitCommit(accesses)) {
      // A reservation extends only the intents that exist when it arrives.
      BlindWriteClaims.claimKeys(attempt, deadlineNanos, this::reserveCapacity);
    } else {
      attempt.context.trace.startStage(Stage.ADMISSION);
      admission.deferAttempt(deadlineNanos, this::admitCommit, this::refuseCommit);
    }
  }

  private void reserveCapacity() {
    CommitReservation.runAfterReservation(attempt, deadlineNanos, this::checkAdds);
  }

  private void refuseCommit(RuntimeException refusal) {
    attempt.reader.failReader(refusal);
    claimBlindWrites();
  }

  private void claimBlindWrites() {
    BlindWriteClaims.claimKeys(attempt, deadlineNanos, this::checkAdds);
  }

  private void checkAdds() {
    List<KeyEntry> counters = accesses.findUncheckedAdds(attempt.context.getCounterKeyToRead());
    if (counters.isEmpty()) {
      sendPrepares();
    } else {
      readCounters(counters, this::sendPrepares);
    }
  }

  private void sendPrepares() {
    CommitResult localResult = findLocalResult();
    if (localResult == null && !attempt.gate.tryBeginCommit(attempt.getOrCreateId())) {
      localResult = CommitGate.CANCELLED;
    }
    if (localResult != null) {
      attempt.intents.endClaims();
      resultHandler.accept(localResult);
      return;
    }
    new CommitCoordinator(attempt, deadlineNanos, this::confirmResult).sendPrepares();
  }

  /** Returns the result of a commit that needs no message, or null. */
  private @Nullable CommitResult findLocalResult() {
    Throwable readFailure = attempt.getReadFailure();
    if (readFailure != null) {
      return convertFailure(readFailure);
    }
    if (!accesses.hasWrites()) {
      return new CommitResult.NoWrites();
    }
    long nowNanos = session.getNowNanos();
    // The id shows a suspension of this machine, during which the monotonic clock stops.
    long creationMicros = attempt.getOrCreateId().attemptId().creationMicros();
    long idAgeMicros = session.getRouter().getCreationMicros() - creationMicros;
    if (nowNanos >= attempt.expiryNanos
        || idAgeMicros > MAX_ID_AGE_MICROS
        || creationMicros >= attempt.idDeadlineMicros) {
      return new CommitResult.Aborted(
          AbortReason.TRANSACTION_TOO_OLD, null, AttemptState.EXPIRY_DETAIL);
    }
    if (nowNanos >= deadlineNanos) {
      return new CommitResult.Aborted(
          AbortReason.TRANSACTION_TOO_OLD, null, "the timeout expired before the commit");
    }
    return accesses.findViolation();
  }

  public static CommitResult.Aborted convertFailure(Throwable readFailure) {
    if (readFailure instanceof TransactionAbortedException abort) {
      return abort.getResult();
    }
    if (readFailure instanceof DatabaseOverloadedException) {
      return new CommitResult.Aborted(
          AbortReason.OVERLOADED, null, String.valueOf(readFailure.getMessage()));
    }
    if (readFailure instanceof RestoreInProgressException) {
      return new CommitResult.Aborted(
          AbortReason.RESTORE_IN_PROGRESS, null, String.valueOf(readFailure.getMessage()));
    }
    if (readFailure instanceof KeyOverloadedException overload) {
      return overload.getResult();
    }
    return new CommitResult.Aborted(
        readFailure instanceof DatabaseUnavailableException
            ? AbortReason.SHARD_UNAVAILABLE
            : AbortReason.UNSPECIFIED,
        null,
        String.valueOf(readFailure.getMessage()));
  }

  /**
   * A shard rejects an add against its latest state, which may be newer than the attempt's reads.
   * The rejection becomes an answer only if the counter confirms it in the view of those reads.
   */
  private void confirmResult(CommitResult result) {
    if (!(result instanceof CommitResult.Aborted aborted)
        || aborted.reason() != AbortReason.COUNTER_CHECK_FAILED) {
      resultHandler.accept(result);
      return;
    }
    readCounters(
        accesses.findUncheckedAdds(aborted.key()),
        () -> resultHandler.accept(Objects.requireNonNullElse(accesses.findViolation(), aborted)));
  }

  /** Runs {@code callback} when the entries are observed, or when the reader has failed. */
  @SuppressWarnings("FutureReturnValueIgnored") // The reader retains its failure.
  private void readCounters(List<KeyEntry> entries, Runnable callback) {
    ReadCall call = ReadCall.createStoredRead(entries);
    // A task, because a future would swallow an exception of the callback.
    call.result.whenComplete((values, error) -> session.schedule(0, callback));
    attempt.reader.startRead(call, deadlineNanos);
  }
}
