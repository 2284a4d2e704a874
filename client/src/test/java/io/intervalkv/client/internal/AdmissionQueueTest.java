package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.routing.CongestionWindow;
import io.intervalkv.transport.routing.ShardCapacity;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final AdmissionQueue queue = new AdmissionQueue(loop);
  private final ArrayDeque<AdmissionPermit> permits = new ArrayDeque<>();
  private final List<Integer> admittedIndexes = new ArrayList<>();
  private final List<Long> refusalWaitsMillis = new ArrayList<>();
  private final FixedShard shard = new FixedShard(new CongestionWindow());
  private int waiterCount;

  @Test
  void admitsNewestFirstAndReclaimsPermitsThatAreNeverReleased() {
    reportCongestion();
    addWaiters(2 * CongestionWindow.MIN_SIZE);

    loop.advanceMillis(100);
    assertThat(admittedIndexes).containsExactly(7, 6, 5, 4);
    loop.advanceMillis(500);
    assertThat(admittedIndexes).hasSize(8);
  }

  @Test
  void neitherRefusesNorStarvesClosedLoop() {
    addWaiters(1000);

    for (int step = 0; step < 1200; step++) {
      addWaiters(completeAttempts());
    }

    assertThat(refusalWaitsMillis).isEmpty();
    assertThat(admittedIndexes).contains(0, 500, 999);
  }

  @Test
  void refusesGrowingBacklogAfterOneSecond() {
    for (int step = 0; step < 200; step++) {
      addWaiters(12);
      completeAttempts();
    }

    assertThat(refusalWaitsMillis)
        .hasSizeGreaterThan(500)
        .allMatch(millis -> millis >= 1000 && millis <= 1020);
  }

  @Test
  void boundsFastGrowingBacklogWithinHalfASecond() {
    for (int step = 0; step < 50; step++) {
      addWaiters(200);
      completeAttempts();
    }

    assertThat(waiterCount - admittedIndexes.size() - refusalWaitsMillis.size())
        .isLessThanOrEqualTo(AdmissionQueue.MAX_SHEDDING_COUNT + 400);
  }

  @Test
  void refusesNothingOfLargeClosedLoop() {
    addWaiters(4 * AdmissionQueue.MAX_SHEDDING_COUNT);
    for (int step = 0; step < 300; step++) {
      addWaiters(completeAttempts());
    }

    assertThat(refusalWaitsMillis).isEmpty();
  }

  @Test
  void boundsTheBytesOfLargeAttemptsWithoutDelayingSmallOnes() {
    addWaiters(4, 12 << 20);
    addWaiters(1, 100 << 20);
    loop.advanceMillis(100);
    assertThat(admittedIndexes).containsExactly(4);
    assertThat(queue.hasCapacity(AdmissionDemand.NONE, false, loop.getMonotonicNanos())).isTrue();

    queue.releasePermit(permits.remove());
    loop.advanceMillis(1);
    assertThat(admittedIndexes).containsExactly(4, 3, 2);

    loop.advanceMillis(2100);
    assertThat(admittedIndexes).as("after the permits have expired").hasSize(5);
  }

  /** Runs for 10 ms on a congested cluster that completes 4 attempts, and returns their count. */
  private int completeAttempts() {
    reportCongestion();
    loop.advanceMillis(8);
    int completedCount = Math.min(permits.size(), 4);
    for (int index = 0; index < completedCount; index++) {
      queue.releasePermit(permits.remove());
    }
    return completedCount;
  }

  private void reportCongestion() {
    loop.advanceMillis(2);
    shard.window.setSaturated(true);
    shard.window.decreaseSize(LATENCY_NANOS, LATENCY_NANOS / 2, loop.getMonotonicNanos());
  }

  private void addWaiters(int count) {
    addWaiters(count, 0);
  }

  private void addWaiters(int count, long largeBytes) {
    for (int index = 0; index < count; index++) {
      queue.addWaiter(
          new RecordingWaiter(waiterCount++),
          new AdmissionDemand(List.of(shard), largeBytes),
          loop.getMonotonicNanos() + TIMEOUT_NANOS);
    }
  }

  private record FixedShard(CongestionWindow window) implements ShardCapacity {
    @Override
    public CongestionWindow getWindow() {
      return window;
    }

    @Override
    public boolean hasSilentBacklog(long nowNanos) {
      return false;
    }
  }

  private final class RecordingWaiter implements AdmissionQueue.Waiter {
    private final int index;

    RecordingWaiter(int index) {
      this.index = index;
    }

    @Override
    public boolean isWaiting() {
      return true;
    }

    @Override
    public void handleAdmission(AdmissionPermit permit) {
      admittedIndexes.add(index);
      permits.add(permit);
    }

    @Override
    public void handleRefusal(long waitNanos) {
      refusalWaitsMillis.add(TimeUnit.NANOSECONDS.toMillis(waitNanos));
    }
  }
}
