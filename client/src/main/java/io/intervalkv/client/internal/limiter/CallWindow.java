package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Bounds the running calls of a session while a resource that all of them need has a queue. Unlike
 * a rate, such a bound slows the session down before any further measurement, so it also works for
 * hundreds of sessions with few calls each.
 *
 * <p>The {@link DelayProbe} and the {@link CommitDelay} give the samples. The first long delay
 * holds the count of running calls, further ones lower it, and each short one raises it. So a stall
 * closes the window only until the CPU is idle again. Only while the {@link LoadMeter} shows an
 * excess, or during a {@link CpuShortage}, does the window keep commits fast, and grow gradually.
 * Confined to the loop, apart from {@link #isOpen}, {@link #isSaturated} and {@link #isLimiting}.
 * See journal/session-limiter.md.
 */
public final class CallWindow {
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;

  /** A lower target would leave a busy loop idle between the batches of its replies. */
  private static final long MIN_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A load without an excess may have 16 times the tolerated delay of its commits. */
  private static final double MIN_COMMIT_WEIGHT = 1.0 / 16;

  /** Bounds the ratio that later samples inherit, each half of the previous one. */
  private static final int MAX_INHERITED_RATIO = 8;

  /** The highest relative growth of a saturated window in the latency of one commit. */
  private static final double SATURATED_GROWTH = 0.25;

  /** With 1.5, the backlog of a burst took 7 s to drain. */
  private static final double SHORTAGE_FACTOR = 1.2;

  /** Suffices to drain the backlog of a stall, and bounds the damage until a shortage shows. */
  private static final double STALL_FACTOR = 5;

  /** What an excess may run at first, in addition to twice the calls of the proven rate. */
  private static final int MIN_INITIAL_COUNT = 3;

  /** A window below the arrivals of this time is minimal: it cannot be the cause of a delay. */
  private static final double MINIMAL_ARRIVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Bounds that count, because a caller that repeats refusals has any rate of arrivals. */
  private static final int MAX_MINIMAL_COUNT = 32;

  /** A delay that keeps the window minimal for this long has another cause. */
  private static final long MAX_MINIMAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Replaces that time if only a single call is minimal, or the machine lacks CPU time. Hundreds of
   * such sessions still delay each other, and if all accepted that delay, their windows would grow
   * again.
   */
  private static final long MAX_SINGLE_CALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A bound that has delayed nothing for this long ends. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A probe costs a wake-up, so an unbounded session starts one only after this many attempts. */
  private static final int ATTEMPTS_PER_PROBE = 8;

  /** A session with this many running calls, and a recent attempt, probes continuously. */
  private static final int BUSY_CALL_COUNT = 24;

  private static final long MAX_BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final DelayProbe probe;
  private final LoadMeter load;
  private final BlockedCalls blockedCalls;
  private final StallDetector stallDetector;
  private final CommitDelay commitDelay = new CommitDelay();
  private final CpuShortage cpuShortage = new CpuShortage();
  private final ShortTimeoutWindow shortTimeoutWindow = new ShortTimeoutWindow();
  private final IntSupplier runningCallCounter;
  private final BooleanSupplier sheddingCheck;

  private volatile double maxCallCount = UNBOUNDED;
  private volatile boolean isSaturated;

  /** Whether the window has reached {@link #computeToleratedCount}. */
  private volatile boolean isAtTolerance;

  /** The delay of the last samples, relative to its target. */
  private double previousRatio;

  private boolean wasExcessive;
  private int attemptsSinceProbe;
  private long attemptNanos;
  private long probeStartNanos;
  private long sampleNanos;
  private long waitNanos = Long.MIN_VALUE;

  // Since when the window is minimal, and the samples above the tolerated latency in that time.
  private long minimalStartNanos;
  private int slowSampleCount;
  private double inverseSlowNanosSum;

  /**
   * @param virtualThreadStarter see {@link DelayProbe}
   * @param sheddingCheck returns whether the session sheds
   * @param openingListener runs on any thread when the window may grow without the end of a call
   */
  CallWindow(
      EventLoop loop,
      Predicate<Runnable> virtualThreadStarter,
      IntSupplier runningCallCounter,
      LoadMeter load,
      BooleanSupplier sheddingCheck,
      BlockedCalls blockedCalls,
      StallDetector stallDetector,
      Runnable openingListener) {
    this.probe =
        new DelayProbe(
            loop,
            virtualThreadStarter,
            () -> {
              if (!isGrowthGradual()) {
                openingListener.run();
              }
            });
    this.runningCallCounter = runningCallCounter;
    this.load = load;
    this.sheddingCheck = sheddingCheck;
    this.blockedCalls = blockedCalls;
    this.stallDetector = stallDetector;
  }

  /** Returns whether one more call may run. */
  boolean isOpen(long timeoutNanos) {
    return runningCallCounter.getAsInt() + 1
        <= Math.min(maxCallCount, shortTimeoutWindow.getMaxCallCount(timeoutNanos));
  }

  /** Like {@link #isOpen}, for a call that otherwise waits. */
  boolean checkOpen(long timeoutNanos, long nowNanos) {
    updateBounds(nowNanos);
    int runningCount = runningCallCounter.getAsInt();
    if (runningCount + 1 <= maxCallCount) {
      stallDetector.recordOpenWindow();
    } else if (stallDetector.checkStall(runningCount, nowNanos)) {
      stallDetector.recordOpenWindow();
      maxCallCount = 2 * runningCount;
    }
    if (isOpen(timeoutNanos)) {
      return true;
    }
    if (isOpen(Long.MAX_VALUE)) {
      shortTimeoutWindow.recordWait(nowNanos);
    } else {
      waitNanos = nowNanos;
      startProbe(nowNanos, /* isUrgent= */ !isGrowthGradual() && previousRatio < 1);
    }
    return false;
  }

  /** Returns whether the bound has been lowered, and has not ended since. */
  public boolean isSaturated() {
    return isSaturated;
  }

  /** Returns whether the session is saturated, or a call with a short timeout has just waited. */
  public boolean isLimiting(long nowNanos) {
    return isSaturated || shortTimeoutWindow.hasWaitSince(nowNanos - MAX_UNUSED_NANOS);
  }

  /** Reports an admitted attempt. */
  public void recordAttempt(long nowNanos) {
    attemptNanos = nowNanos;
    updateBounds(nowNanos);
    if (++attemptsSinceProbe >= ATTEMPTS_PER_PROBE
        || load.isExcessive()
        || maxCallCount != UNBOUNDED) {
      startProbe(nowNanos, /* isUrgent= */ false);
    }
  }

  /**
   * Reports the end of a commit that is not large.
   *
   * @param shardMask has the bit {@code 1L << shardId} for each shard of the commit
   */
  public void recordCommit(long latencyNanos, long shardMask) {
    commitDelay.recordCommit(latencyNanos, shardMask, isSaturated);
  }

  /**
   * Reports an admitted attempt with little time for its commit.
   *
   * @param isLate whether an overload has left it too little
   */
  public void recordTightCommit(boolean isLate) {
    shortTimeoutWindow.recordTightCommit(isLate);
  }

  private void startProbe(long nowNanos, boolean isUrgent) {
    if ((isUrgent || nowNanos - probeStartNanos >= PROBE_INTERVAL_NANOS)
        && probe.tryStartProbe(nowNanos, this::handleTimer)) {
      attemptsSinceProbe = 0;
      probeStartNanos = nowNanos;
    }
  }

  /** Replies arrive in batches, which a probe between two of them would miss. */
  private void handleTimer(long nowNanos) {
    if (nowNanos - attemptNanos < MAX_BUSY_GAP_NANOS && isBusy()) {
      updateBounds(nowNanos);
      startProbe(nowNanos, /* isUrgent= */ true);
    }
  }

  /** Otherwise each short delay doubles a closed window, and the next probe follows at once. */
  private boolean isGrowthGradual() {
    return load.isExcessive() || isAtTolerance;
  }

  private boolean isBusy() {
    return runningCallCounter.getAsInt() >= BUSY_CALL_COUNT;
  }

  private void updateBounds(long nowNanos) {
    blockedCalls.blockOverdueCalls(nowNanos);
    load.updateRates(nowNanos);
    if (load.isExcessive() && !wasExcessive && commitDelay.hasRecentSample(nowNanos)) {
      startSlowly(nowNanos);
    }
    wasExcessive = load.isExcessive();
    shortTimeoutWindow.updateBound(nowNanos);
    long delayNanos = probe.takeResultNanos();
    if (delayNanos != DelayProbe.NO_RESULT) {
      addSample(delayNanos / getTargetNanos(), nowNanos);
    } else if (maxCallCount == UNBOUNDED && probe.getPendingNanos(nowNanos) >= getTargetNanos()) {
      limitCount(runningCallCounter.getAsInt(), nowNanos);
    }
  }

  /** Slow commits show a machine that others keep busy, whose delay no window removes. */
  private double getTargetNanos() {
    return Math.max((double) MIN_TARGET_NANOS, commitDelay.getUsualNanos());
  }

  /**
   * A quiet session has too few commits in one latency to tell a slow shard from a general delay,
   * so it would react far too late. A busier one waits, because its excess may be for one shard.
   */
  private void startSlowly(long nowNanos) {
    double provenCount = load.computeProvenCount(commitDelay.getResponseNanos());
    if (provenCount < CommitDelay.MAX_SLOW_COUNT) {
      limitCount(
          Math.max(MIN_INITIAL_COUNT + 2 * provenCount, runningCallCounter.getAsInt()), nowNanos);
      sampleNanos = nowNanos;
    }
  }

  private void limitCount(double callCount, long nowNanos) {
    maxCallCount = Math.max(1, Math.min(maxCallCount, callCount));
    waitNanos = nowNanos;
  }

  private void addSample(double probeRatio, long nowNanos) {
    double commitRatio = commitDelay.takeDelayRatio(nowNanos, isSaturated, load.isExcessive());
    load.setCpuShort(
        cpuShortage.addSample(probeRatio, commitRatio, sheddingCheck.getAsBoolean(), nowNanos));
    double toleratedCount = computeToleratedCount(nowNanos);
    isAtTolerance = toleratedCount != UNBOUNDED && maxCallCount >= toleratedCount;
    boolean isStrict = isGrowthGradual();
    double ratio = Math.max(probeRatio, commitRatio * (isAtTolerance ? 1 : computeCommitWeight()));
    if (isStrict && ratio < 1 && commitRatio == CommitDelay.NO_RATIO) {
      return;
    }
    // A step takes effect only after a commit's latency, so it is spread over that time.
    double weight = Math.min(1, (nowNanos - sampleNanos) / commitDelay.getResponseNanos());
    // The work of a saturated loop arrives in batches, between which a probe can find it idle.
    double recentRatio =
        isStrict ? Math.max(ratio, Math.min(previousRatio, MAX_INHERITED_RATIO) / 2) : ratio;
    if (ratio >= 1) {
      limitCount(runningCallCounter.getAsInt(), nowNanos);
      if (previousRatio >= 1) {
        lowerCount(Math.min(ratio, previousRatio), weight, nowNanos);
      }
    } else if (waitNanos >= sampleNanos) {
      double growth = isStrict && isSaturated ? SATURATED_GROWTH * weight : 1;
      double grownCount = maxCallCount * (1 + growth * Math.max(0, 1 - recentRatio));
      maxCallCount = isStrict ? grownCount : Math.min(grownCount, toleratedCount);
    } else if (waitNanos < nowNanos - MAX_UNUSED_NANOS) {
      maxCallCount = UNBOUNDED;
      isSaturated = false;
    }
    acceptUnavoidableDelay(commitRatio, nowNanos);
    isAtTolerance = toleratedCount != UNBOUNDED && maxCallCount >= toleratedCount;
    previousRatio = recentRatio;
    sampleNanos = nowNanos;
  }

  /**
   * After late probes, the window returns only to this count at once. More calls must keep the
   * commits fast: slow ones conflict and cost more CPU, which would prolong the overload.
   */
  private double computeToleratedCount(long nowNanos) {
    if (!load.isCpuShort() && !(isSaturated && cpuShortage.hasLateProbe(nowNanos))) {
      return UNBOUNDED;
    }
    double factor = load.isCpuShort() ? SHORTAGE_FACTOR : STALL_FACTOR;
    return Math.max(
        MIN_INITIAL_COUNT, factor * load.computeProvenCount(commitDelay.getResponseNanos()));
  }

  /**
   * A small excess may fit into the cluster at a higher latency. The window would otherwise keep
   * the proven rate below the arrivals, and so prolong that excess.
   */
  private double computeCommitWeight() {
    return Math.max(MIN_COMMIT_WEIGHT, Math.min(1, load.computeRelativeExcess()));
  }

  private void lowerCount(double ratio, double weight, long nowNanos) {
    double factor = 1 - weight * Math.min(0.5, 1 - 1 / Math.sqrt(ratio));
    // The calls above the bound have yet to end, so their delay says nothing about it.
    limitCount(Math.max(factor * maxCallCount, runningCallCounter.getAsInt() / 2.0), nowNanos);
    isSaturated = true;
  }

  /** A fast commit does not restart the wait, or a fluctuating delay would never be accepted. */
  private void acceptUnavoidableDelay(double commitRatio, long nowNanos) {
    double minCount =
        Math.max(
            load.computeProvenCount(commitDelay.getUsualNanos()),
            Math.min(MAX_MINIMAL_COUNT, load.computeArrivalCount(MINIMAL_ARRIVAL_NANOS)));
    boolean isMinimal = maxCallCount < Math.max(2, minCount);
    boolean isHeldAtTolerance =
        load.isCpuShort()
            && !load.isExcessive()
            && maxCallCount <= computeToleratedCount(nowNanos)
            && (commitRatio >= 1 || commitRatio == CommitDelay.NO_RATIO);
    if (!isMinimal && !isHeldAtTolerance) {
      restartMinimalPeriod(nowNanos);
    } else if (commitRatio >= 1) {
      slowSampleCount++;
      inverseSlowNanosSum += 1.0 / commitDelay.getSampleLatencyNanos();
      long maxNanos = minCount < 2 || load.isCpuShort() ? MAX_SINGLE_CALL_NANOS : MAX_MINIMAL_NANOS;
      if (nowNanos - minimalStartNanos >= maxNanos) {
        // The harmonic mean ignores a burst's peak. The minimum would leave most samples slow.
        commitDelay.acceptLatency(Math.round(slowSampleCount / inverseSlowNanosSum));
        isSaturated &= load.isCpuShort();
        restartMinimalPeriod(nowNanos);
      }
    }
  }

  private void restartMinimalPeriod(long nowNanos) {
    minimalStartNanos = nowNanos;
    slowSampleCount = 0;
    inverseSlowNanosSum = 0;
  }
}
