package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.transport.diagnostics.Blocker;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * An attempt as other requests see it on a key or a range that it holds: its vote, its priority,
 * and the waits for its decision.
 */
public abstract class KeyHolder {
  /** Receives exactly one of the two calls. */
  public interface DecisionWaiter {
    void handleDecision(Decision decision);

    public void handleTimeout(KeyHolder holder);
  }

  private record Wait(DecisionWaiter waiter, long deadlineNanos) {}

  private final AttemptId id;
  private final long startMicros;
  private final TransactionTag tag;

  /** In deadline order; null before the first wait. */
  private @Nullable Deque<Wait> waits;

  private long resolveAtNanos = Long.MAX_VALUE;
  private long blockingLimitNanos;

  KeyHolder(AttemptId id, long startMicros, TransactionTag tag) {
    this.id = id;
    this.startMicros = startMicros;
    this.tag = tag;
  }

  /** Returns the vote, which must be undecided. */
  public abstract Vote getVote();

  /** Returns the ids of the shards that this voted attempt waits for, with its own. */
  public abstract int[] getParticipants();

  /** Returns the lowest version at which this voted attempt can commit. */
  public final long getLower() {
    return getVote().lower();
  }

  /** Returns the highest version at which this voted attempt can commit. */
  final long getUpper() {
    return getVote().upper();
  }

  public final AttemptId getId() {
    return id;
  }

  /** Returns when the transaction's first attempt started, which is its priority. */
  public final long getStartMicros() {
    return startMicros;
  }

  public final TransactionTag getTag() {
    return tag;
  }

  /** Describes this attempt to the slow log of a request that waits for {@code key}. */
  public final Blocker createBlocker(@Nullable Key key) {
    return new Blocker(key, id, tag);
  }

  /** Returns how long this attempt may block another request before recovery starts. */
  public final long getBlockingLimitNanos() {
    return blockingLimitNanos;
  }

  public final void setBlockingLimitNanos(long limitNanos) {
    blockingLimitNanos = limitNanos;
  }

  /** Makes recovery due at the monotonic time {@code deadlineNanos}, unless it is due earlier. */
  public final void limitRecoveryDeadline(long deadlineNanos) {
    resolveAtNanos = Math.min(resolveAtNanos, deadlineNanos);
  }

  public final long getRecoveryDeadlineNanos() {
    return resolveAtNanos;
  }

  /** Returns when recovery is due or the first wait expires, whichever is earlier. */
  public final long getNextDeadlineNanos() {
    return waits == null || waits.isEmpty()
        ? resolveAtNanos
        : Math.min(resolveAtNanos, waits.getFirst().deadlineNanos());
  }

  public final boolean isRecoveryDue(long nowNanos) {
    return nowNanos >= resolveAtNanos;
  }

  /** {@code deadlineNanos} must not precede that of an earlier call. */
  public final void addWaiter(DecisionWaiter waiter, long deadlineNanos) {
    if (waits == null) {
      waits = new ArrayDeque<>(2);
    }
    waits.add(new Wait(waiter, deadlineNanos));
  }

  public final int getWaiterCount() {
    return waits == null ? 0 : waits.size();
  }

  public final void expireWaiters(long nowNanos) {
    while (waits != null && !waits.isEmpty() && waits.getFirst().deadlineNanos() <= nowNanos) {
      waits.removeFirst().waiter().handleTimeout(this);
    }
  }

  public final void notifyWaiters(Decision decision) {
    while (waits != null && !waits.isEmpty()) {
      waits.removeFirst().waiter().handleDecision(decision);
    }
  }
}
