package io.intervalkv.client.internal.future;

import io.intervalkv.client.TransactionOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The state of a {@link io.intervalkv.client.CancellationHandle}. It references a call only until
 * its end, so a handle can be shared for the life of a process. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity, as intended.
public abstract class CallGroup {
  private final Map<CompletableFuture<?>, CommitGate> gatesByResult = new LinkedHashMap<>();
  private boolean isCancelled;

  /** Whether a commit is possible that {@link #gatesByResult} does not show. */
  private boolean mayHaveCommit;

  protected CallGroup() {}

  /**
   * Lets the handle of {@code options}, if they have one, cancel {@code gate} until {@code result}
   * is complete. Must precede the start of the call.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  public static void addCall(
      TransactionOptions options, CompletableFuture<?> result, CommitGate gate) {
    CallGroup group = options.cancellationHandle();
    if (group == null) {
      return;
    }
    if (!group.tryAddGate(result, gate, options.idempotencyKey() != null)) {
      gate.refuseAttempts();
      gate.runCancellationHandler();
      return;
    }
    result.whenComplete((value, error) -> group.removeGate(result, gate));
  }

  /**
   * @param isIdempotent whether an earlier call of the same request may commit
   */
  private synchronized boolean tryAddGate(
      CompletableFuture<?> result, CommitGate gate, boolean isIdempotent) {
    mayHaveCommit |= isIdempotent;
    if (!isCancelled) {
      gatesByResult.put(result, gate);
    }
    return !isCancelled;
  }

  private synchronized void removeGate(CompletableFuture<?> result, CommitGate gate) {
    gatesByResult.remove(result);
    mayHaveCommit |= gate.getCommittingId() != null;
  }

  /** Returns true if no call of the group has committed, and none ever will. */
  protected final boolean cancelCalls() {
    List<CommitGate> gates;
    boolean isRolledBack;
    synchronized (this) {
      isCancelled = true;
      isRolledBack = !mayHaveCommit;
      gates = List.copyOf(gatesByResult.values());
    }
    for (CommitGate gate : gates) {
      isRolledBack &= gate.refuseAttempts() == null;
    }
    gates.forEach(CommitGate::runCancellationHandler);
    return isRolledBack;
  }

  /** Returns whether {@code cancel} was called. */
  public final synchronized boolean isCancelled() {
    return isCancelled;
  }
}
