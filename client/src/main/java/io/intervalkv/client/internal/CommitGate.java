package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.AbortReason;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Decides the race between the commit of a transaction and its cancellation by any thread: at most
 * one of them succeeds.
 */
final class CommitGate {
  static final CommitResult.Aborted CANCELLED =
      new CommitResult.Aborted(
          AbortReason.UNSPECIFIED, null, "a future of the transaction was cancelled or timed out");

  private final Runnable cancellationHandler;
  private boolean isCancelled;
  private boolean isEnded;

  /** The attempt that may commit or has committed, or null. */
  private @Nullable TransactionId committingId;

  /**
   * @param cancellationHandler releases the resources of a cancelled call; runs on any thread, and
   *     possibly more than once
   */
  CommitGate(Runnable cancellationHandler) {
    this.cancellationHandler = cancellationHandler;
  }

  /** Returns a gate that refuses every cancellation, because {@code id} may commit. */
  static CommitGate createCommitting(TransactionId id) {
    CommitGate gate = new CommitGate(() -> {});
    gate.tryBeginCommit(id);
    return gate;
  }

  /** Returns whether the attempt may send its prepare requests. */
  synchronized boolean tryBeginCommit(TransactionId id) {
    if (!isCancelled) {
      committingId = id;
    }
    return !isCancelled;
  }

  /** Records that the last attempt will never commit. */
  synchronized void recordAbort() {
    committingId = null;
  }

  synchronized boolean isCancelled() {
    return isCancelled;
  }

  /** Refuses later cancellations: a dependent stage may then have begun another transaction. */
  synchronized void recordEnd() {
    isEnded = true;
  }

  /** Returns true only if no attempt has committed, and none ever will. */
  synchronized boolean tryCancel() {
    boolean isCancellable = committingId == null && !isEnded;
    isCancelled |= isCancellable;
    return isCancellable;
  }

  void runCancellationHandler() {
    cancellationHandler.run();
  }

  /**
   * Refuses all later attempts. Returns {@code error}, or an unknown outcome if the present attempt
   * may commit, whose id then decides the outcome of the call.
   */
  synchronized RuntimeException abandonCall(RuntimeException error) {
    isCancelled = true;
    return committingId == null
        ? error
        : new OutcomeUnknownException(committingId, String.valueOf(error.getMessage()));
  }

  /** Like {@link #abandonCall}, for a timeout of a future after {@link #tryCancel} has failed. */
  synchronized Exception abandonAfterTimeout() {
    isCancelled = true;
    return committingId == null
        ? new TimeoutException("a dependent stage timed out after the transaction had ended")
        : new OutcomeUnknownException(committingId, "the timeout of its future expired");
  }
}
