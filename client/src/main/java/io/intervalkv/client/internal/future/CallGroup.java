package io.intervalkv.client.internal.future;

import io.intervalkv.client.TransactionOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The state of a {@link io.intervalkv.client.CancellationHandle}. It references a call only until
 * its end, so a handle can be shared for the life of a process. Lock-free, because loops share it
 * with virtual threads.
 */
public abstract class CallGroup {
  private final Map<Long, CommitGate> gatesBySequenceNumber = new ConcurrentSkipListMap<>();
  private final AtomicLong nextSequenceNumber = new AtomicLong();
  private volatile boolean isCancelled;

  /** Whether a commit is possible that {@link #gatesBySequenceNumber} does not show. */
  private volatile boolean mayHaveCommit;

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
    if (options.idempotencyKey() != null) {
      group.mayHaveCommit = true; // An earlier call of the same request may commit.
    }
    long sequenceNumber = group.nextSequenceNumber.getAndIncrement();
    group.gatesBySequenceNumber.put(sequenceNumber, gate);
    // A cancellation that has missed the gate has set isCancelled before.
    if (group.isCancelled) {
      gate.refuseAttempts();
      group.removeGate(sequenceNumber, gate);
      gate.runCancellationHandler();
    } else {
      result.whenComplete((value, error) -> group.removeGate(sequenceNumber, gate));
    }
  }

  private void removeGate(long sequenceNumber, CommitGate gate) {
    if (gate.getCommittingId() != null) {
      mayHaveCommit = true;
    }
    gatesBySequenceNumber.remove(sequenceNumber);
  }

  /** Returns true if no call of the group has committed, and none ever will. */
  protected final boolean cancelCalls() {
    isCancelled = true;
    List<CommitGate> gates = List.copyOf(gatesBySequenceNumber.values());
    // Read after the copy: a gate that the copy has missed has set it before its removal.
    boolean isRolledBack = !mayHaveCommit;
    for (CommitGate gate : gates) {
      isRolledBack &= gate.refuseAttempts() == null;
    }
    gates.forEach(CommitGate::runCancellationHandler);
    return isRolledBack;
  }

  /** Returns whether {@code cancel} was called. */
  public final boolean isCancelled() {
    return isCancelled;
  }
}
