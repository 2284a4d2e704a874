package io.intervalkv.client.internal.future;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.AbortReason;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides the race between the commit of a transaction and its cancellation by any thread: at most
 * one of them succeeds. Every failure of a call that can commit passes {@link #abandonCall}, so it
 * is definite only if no attempt has committed, and none ever will.
 */
public final class CommitGate {
  public static final CommitResult.Aborted CANCELLED =
      new CommitResult.Aborted(
          AbortReason.UNSPECIFIED, null, "the transaction was cancelled, or its future timed out");

  /** Of an idempotent request, the gate of this call's own attempts. */
  private final @Nullable CommitGate attemptGate;

  private final Runnable cancellationHandler;
  private boolean isCancelled;

  /** The attempt that may commit or has committed, or null. */
  private @Nullable TransactionId committingId;

  /**
   * @param cancellationHandler releases the resources of a cancelled call; runs on any thread, and
   *     possibly more than once
   */
  public CommitGate(Runnable cancellationHandler) {
    this.cancellationHandler = cancellationHandler;
    this.attemptGate = null;
  }

  /**
   * Creates the gate of an idempotent request. It refuses every cancellation, because an earlier
   * call may commit, but abandoning it also abandons {@code attemptGate}.
   */
  public CommitGate(long clusterId, CommitGate attemptGate) {
    this.cancellationHandler = attemptGate::runCancellationHandler;
    this.attemptGate = attemptGate;
    this.committingId = TransactionId.createPlaceholder(clusterId);
  }

  /** Runs the caller's part of a call, whose exceptions pass {@link #abandonCall}. */
  public <T extends @Nullable Object> T runCall(Supplier<T> call) {
    try {
      return call.get();
    } catch (Throwable error) {
      throw Futures.throwUnchanged(abandonCall(error));
    }
  }

  /** Returns a future for the result of a call, whose failures pass {@link #abandonCall}. */
  public <T> CompletableFuture<T> createResult() {
    return new CompletableFuture<>() {
      @Override
      public boolean completeExceptionally(Throwable error) {
        return !isDone() && super.completeExceptionally(abandonCall(error));
      }
    };
  }

  /**
   * Fails {@code result} on any thread. It gets {@code error} if the transaction of {@code gate}
   * then never commits, and otherwise an unknown outcome.
   */
  static void failCall(CompletableFuture<?> result, @Nullable CommitGate gate, Throwable error) {
    if (gate == null) {
      result.completeExceptionally(error);
    } else if (!result.isDone()) {
      result.completeExceptionally(gate.abandonCall(error));
      gate.runCancellationHandler();
    }
  }

  /** Returns whether the attempt may send its prepare requests. */
  public synchronized boolean tryBeginCommit(TransactionId id) {
    if (!isCancelled) {
      committingId = id;
    }
    return !isCancelled;
  }

  /** Records that the last attempt will never commit. */
  public synchronized void recordAbort() {
    committingId = null;
  }

  public synchronized @Nullable TransactionId getCommittingId() {
    return committingId;
  }

  public synchronized boolean isCancelled() {
    return isCancelled;
  }

  /** Returns true if no attempt has committed, and none ever will. Otherwise it has no effect. */
  synchronized boolean tryCancel() {
    return committingId == null && refuseAttempts() == null;
  }

  /** Has no effect unless the call is cancelled or abandoned, and none of its attempts commits. */
  void runCancellationHandler() {
    synchronized (this) {
      if (!isCancelled || (committingId != null && attemptGate == null)) {
        return;
      }
    }
    cancellationHandler.run();
  }

  /** Refuses all later attempts, and returns the one that may commit, or null. */
  synchronized @Nullable TransactionId refuseAttempts() {
    isCancelled = true;
    if (attemptGate != null) {
      attemptGate.refuseAttempts();
    }
    return committingId;
  }

  /**
   * Refuses all later attempts. Returns {@code error}, or an unknown outcome if the present attempt
   * may commit, whose id then decides the outcome of the call.
   */
  Throwable abandonCall(Throwable error) {
    TransactionId id = refuseAttempts();
    if (id == null
        || (error instanceof OutcomeUnknownException unknown
            && unknown.getTransactionId().equals(id))) {
      return error;
    }
    return new OutcomeUnknownException(id, error.toString()).initCause(error);
  }
}
