package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The state that the admissions of one session share. Confined to its loop. */
public final class SessionLoad {
  private static final long RATE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** More calls start than were admitted, so that the session notices free capacity. */
  private static final double START_RATE_FACTOR = 2;

  /** More large commits would only compete for the same queues of the nodes. */
  private static final long MAX_LARGE_COMMIT_BYTES = 32 << 20;

  public final AdmissionQueues queues;
  public final BurstBudget burstBudget;
  public final Priorities priorities = new Priorities();
  public final RequestWindow window;
  private final TransactionLimiter limiter;
  private final BooleanSupplier clusterOverloadCheck;
  private long periodStartNanos;
  private int admittedCount;
  private boolean hasDeferral;
  private long largeCommitBytes;

  /**
   * @param clusterOverloadCheck returns whether all shards have a threshold
   */
  public SessionLoad(
      EventLoop loop, TransactionLimiter limiter, BooleanSupplier clusterOverloadCheck) {
    this.limiter = limiter;
    this.clusterOverloadCheck = clusterOverloadCheck;
    queues = new AdmissionQueues(loop, limiter.shedding);
    burstBudget = new BurstBudget(loop.getMonotonicNanos());
    window = new RequestWindow(loop);
  }

  /**
   * Reports the result of an admission. If an overload affects every call, the limiter needs no
   * keys to refuse the excess, and so does that on the calling thread.
   */
  public void recordAdmission(boolean isAdmitted, long nowNanos) {
    admittedCount += isAdmitted ? 1 : 0;
    hasDeferral |= !isAdmitted;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= RATE_PERIOD_NANOS) {
      boolean isLimited =
          hasDeferral
              && limiter.shedding.isShedding()
              && (window.isBounded() || clusterOverloadCheck.getAsBoolean());
      limiter.setStartInterval(
          isLimited ? (long) (elapsedNanos / (START_RATE_FACTOR * (admittedCount + 1))) : 0);
      periodStartNanos = nowNanos;
      admittedCount = 0;
      hasDeferral = false;
    }
  }

  public boolean hasLargeCommitCapacity() {
    return largeCommitBytes < MAX_LARGE_COMMIT_BYTES;
  }

  /** {@code sizeBytes} is negative at the end of a large commit. */
  public void addLargeCommitBytes(int sizeBytes) {
    largeCommitBytes += sizeBytes;
  }
}
