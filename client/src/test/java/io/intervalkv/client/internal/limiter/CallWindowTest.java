package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One quiet session, whose CPU is idle. Its calls are commits, and it queues the others. */
class CallWindowTest {
  private static final int USUAL_LATENCY_MILLIS = 10;
  private static final int USUAL_INTERVAL_MILLIS = 20;

  private record Commit(long endNanos, long latencyNanos, long shardMask) {}

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private final LoadMeter load = new LoadMeter(() -> false, loop.getMonotonicNanos());
  private final CallWindow window =
      new CallWindow(
          loop,
          task -> false,
          commits::size,
          load,
          () -> false,
          new BlockedCalls(load, () -> 0, () -> {}),
          new StallDetector(() -> !commits.isEmpty()),
          () -> {});
  private int shardCount = 8;
  private int queuedCount;
  private int startedCount;
  private int maxRunningCount;

  @BeforeEach
  void serveTheUsualLoad() {
    runLoad(3000, USUAL_INTERVAL_MILLIS, runningCount -> USUAL_LATENCY_MILLIS);
    assertThat(queuedCount).isZero();
  }

  @Test
  void boundsASuddenExcessBeforeAnyOfItsCommitsHasEnded() {
    runLoad(150, /* intervalMillis= */ 2, runningCount -> 200);

    assertThat(maxRunningCount).isLessThan(25);
  }

  /** The cluster commits 200 times per second, and 500 calls arrive. */
  @Test
  void keepsTheQueueOfAnOverloadedClusterShortAndNeverEmpty() {
    IntUnaryOperator latency = runningCount -> Math.max(USUAL_LATENCY_MILLIS, 5 * runningCount);
    runLoad(1000, /* intervalMillis= */ 2, latency);
    runLoad(30_000, /* intervalMillis= */ 2, latency);

    assertThat(maxRunningCount).isLessThan(20);
    assertThat(startedCount).isGreaterThan(30 * 200 * 9 / 10);
  }

  @Test
  void delaysNoCallOfTheUsualLoadAfterTheLatencyRises() {
    runLoad(3000, USUAL_INTERVAL_MILLIS, runningCount -> 200);

    assertThat(window.isSaturated()).isFalse();
    assertThat(queuedCount).isZero();
  }

  @Test
  void servesAnExcessWhoseLatencyDoesNotDependOnIt() {
    runLoad(4000, /* intervalMillis= */ 2, runningCount -> 100);

    assertThat(queuedCount).isZero();
  }

  /** The queue that hundreds of such sessions cause together does not depend on this one. */
  @Test
  void runsASingleCallWhileOtherSessionsKeepTheQueueLong() {
    runLoad(1000, /* intervalMillis= */ 5, runningCount -> 60);
    runLoad(1000, /* intervalMillis= */ 5, runningCount -> 60);

    assertThat(maxRunningCount).isOne();
  }

  /** Every sixth commit is fast, as between the stalls of a busy host. */
  @Test
  void servesAnExcessWhoseLatencyFluctuates() {
    IntUnaryOperator latency = runningCount -> startedCount % 6 == 0 ? USUAL_LATENCY_MILLIS : 50;
    runLoad(6000, /* intervalMillis= */ 1, latency);

    assertThat(queuedCount).isZero();
  }

  /** The latency cycles from 40 to 120 ms, so its minimum is far below that of most commits. */
  @Test
  void servesAnExcessWhoseSlowLatenciesDiffer() {
    IntUnaryOperator latency =
        runningCount -> 40 + 20 * (int) (loop.getMonotonicNanos() / 100_000_000 % 5);
    runLoad(3000, /* intervalMillis= */ 8, latency);
    runLoad(1000, /* intervalMillis= */ 8, latency);

    assertThat(queuedCount).isZero();
  }

  @Test
  void leavesTheExcessOfOneShardToItsThreshold() {
    shardCount = 1;
    runLoad(2000, /* intervalMillis= */ 2, runningCount -> 10 + runningCount);

    assertThat(window.isSaturated()).isFalse();
    assertThat(queuedCount).isZero();
  }

  /**
   * Other sessions keep the CPU busy, so each commit takes 300 ms and some probes are late. The
   * usual load would then run 15 calls, whose conflicts prolong the overload.
   */
  @Test
  void boundsTheUsualLoadWhileItsMachineLacksCpuTime() {
    for (int period = 0; period < 15; period++) {
      runLoad(100, USUAL_INTERVAL_MILLIS, runningCount -> 300);
      window.recordAttempt(loop.getMonotonicNanos());
      loop.advanceClocks(Duration.ofMillis(30));
    }

    assertThat(maxRunningCount).isLessThan(6);
  }

  /** Every fourth commit is fast, as between the stalls of a busy host. */
  @Test
  void servesTheUsualLoadWhileItsMachineStalls() {
    for (int period = 0; period < 15; period++) {
      runLoad(
          100,
          USUAL_INTERVAL_MILLIS,
          runningCount -> startedCount % 4 == 0 ? USUAL_LATENCY_MILLIS : 60);
      loop.advanceClocks(Duration.ofMillis(30));
    }
    runLoad(50, USUAL_INTERVAL_MILLIS, runningCount -> USUAL_LATENCY_MILLIS);

    assertThat(queuedCount).isZero();
  }

  /** Commits end in their order, and {@code latencyMillisGetter} gets the count of running ones. */
  private void runLoad(
      int durationMillis, int intervalMillis, IntUnaryOperator latencyMillisGetter) {
    startedCount = 0;
    maxRunningCount = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      loop.advanceMillis(1);
      long nowNanos = loop.getMonotonicNanos();
      while (!commits.isEmpty() && commits.element().endNanos() <= nowNanos) {
        Commit commit = commits.remove();
        window.recordCommit(commit.latencyNanos(), commit.shardMask());
        load.addServedCalls(1);
      }
      if (millis % intervalMillis == 0) {
        load.recordArrival();
        queuedCount++;
      }
      for (; queuedCount > 0 && window.checkOpen(Long.MAX_VALUE, nowNanos); queuedCount--) {
        long latencyNanos = 1_000_000L * latencyMillisGetter.applyAsInt(commits.size() + 1);
        long shardMask = 1L << (startedCount++ % shardCount);
        commits.add(new Commit(nowNanos + latencyNanos, latencyNanos, shardMask));
        window.recordAttempt(nowNanos);
      }
      maxRunningCount = Math.max(maxRunningCount, commits.size());
    }
  }
}
