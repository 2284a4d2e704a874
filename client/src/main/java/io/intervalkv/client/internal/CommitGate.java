package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.protocol.AbortReason;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides the race between the commit of a transaction and its cancellation by any thread: at most
 * one of them succeeds. Every failure of a call that can commit passes {@link #abandonCall}, so it
 * is definite only if no attempt has committed, and none ever will.
 */
final class CommitGate {
  static final CommitResult.Aborted CANCELLED =
      new CommitResult.Aborted(
          AbortReason.UNSPECIFIED, null, "a future of the transaction was cancelled or timed out");

  /** The states that a gate never leaves. */
  enum FinalState {
    ENDED_WITH_ID,
    ENDED_WITHOUT_ID,
    /** Not ended, but no attempt has committed or can begin to. */
    DISCARDED
  }

  /** Of an idempotent request, the gate of this call's own attempts. */
  private final @Nullable CommitGate attemptGate;

  /** Of a transaction that the application commits itself, the object that can do so. */
  private @Nullable WeakReference<?> owner;

  private Runnable cancellationHandler;
  private volatile EarlyCompletion freeze = EarlyCompletion.NONE;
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
    this.attemptGate = null;
  }

  /**
   * Creates the gate of an idempotent request. It refuses every cancellation, because an earlier
   * call may commit, but abandoning it also abandons {@code attemptGate}.
   */
  CommitGate(long clusterId, CommitGate attemptGate) {
    this.cancellationHandler = attemptGate::runCancellationHandler;
    this.attemptGate = attemptGate;
    this.committingId = TransactionId.createPlaceholder(clusterId);
  }

  /** The gate does not retain {@code owner}, which the application may drop without a rollback. */
  static <T> CommitGate createForOwner(T owner, Consumer<T> cancellationHandler) {
    WeakReference<T> reference = new WeakReference<>(owner);
    CommitGate gate =
        new CommitGate(
            () -> {
              T liveOwner = reference.get();
              if (liveOwner != null) {
                cancellationHandler.accept(liveOwner);
              }
            });
    gate.owner = reference;
    return gate;
  }

  /** Returns the gate of the unknown transactions that a future outside the client may commit. */
  static CommitGate createForForeignFuture(long clusterId) {
    CommitGate gate = new CommitGate(() -> {});
    gate.tryBeginCommit(TransactionId.createPlaceholder(clusterId));
    gate.recordEnd();
    return gate;
  }

  /** Like {@link #runCall}, for a call that has ended when it returns. */
  <T extends @Nullable Object> T runBlockingCall(Supplier<T> call) {
    try {
      T result = runCall(call);
      recordEnd();
      return result;
    } finally {
      // A definite failure stays cancellable, so that its stage can report a rollback.
      if (getCommittingId() != null) {
        recordEnd();
      }
    }
  }

  /** Runs the caller's part of a call, whose exceptions pass {@link #abandonCall}. */
  <T extends @Nullable Object> T runCall(Supplier<T> call) {
    StageFunction.registerGate(this);
    try {
      return call.get();
    } catch (Throwable error) {
      throw Futures.throwUnchanged(abandonCall(error));
    }
  }

  /** Returns a future for the result of a call, whose failures pass {@link #abandonCall}. */
  <T> CompletableFuture<T> createResult() {
    return new CompletableFuture<>() {
      @Override
      public boolean completeExceptionally(Throwable error) {
        return !isDone() && super.completeExceptionally(abandonCall(error));
      }
    };
  }

  /** Returns whether the attempt may send its prepare requests. */
  boolean tryBeginCommit(TransactionId id) {
    while (true) {
      freeze.awaitEnd();
      synchronized (this) {
        if (!freeze.isRunning()) {
          if (!isCancelled) {
            committingId = id;
          }
          return !isCancelled;
        }
      }
    }
  }

  /** Until the end of {@code section}, the call neither begins a commit nor sees a refusal. */
  synchronized void freezeCall(EarlyCompletion section) {
    freeze = section;
    if (attemptGate != null) {
      attemptGate.freezeCall(section);
    }
  }

  /** Records that the last attempt will never commit. An ended call keeps its unknown outcome. */
  synchronized void recordAbort() {
    if (!isEnded) {
      committingId = null;
    }
  }

  /** Returns null while the call may still begin a commit, or learn of an abort. */
  synchronized @Nullable FinalState findFinalState() {
    if (isEnded) {
      return committingId == null ? FinalState.ENDED_WITHOUT_ID : FinalState.ENDED_WITH_ID;
    }
    boolean isDiscarded = isCancelled || (owner != null && owner.get() == null);
    return isDiscarded && committingId == null ? FinalState.DISCARDED : null;
  }

  synchronized @Nullable TransactionId getCommittingId() {
    return committingId;
  }

  boolean isCancelled() {
    boolean wasCancelled;
    synchronized (this) {
      wasCancelled = isCancelled;
    }
    freeze.awaitEnd();
    return wasCancelled;
  }

  /** Refuses later cancellations: a dependent stage may then have begun another transaction. */
  synchronized void recordEnd() {
    isEnded = true;
    cancellationHandler = () -> {}; // A dependent stage must not retain the transaction's values.
  }

  synchronized boolean isEnded() {
    return isEnded;
  }

  synchronized boolean isCancellable() {
    return committingId == null && !isEnded;
  }

  /** Has no effect unless the call is cancelled or abandoned, and none of its attempts commits. */
  void runCancellationHandler() {
    Runnable handler;
    synchronized (this) {
      if (!isCancelled || (committingId != null && attemptGate == null)) {
        return;
      }
      handler = cancellationHandler;
    }
    freeze.awaitEnd();
    handler.run();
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
