package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.runtime.SaturationMeter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BusyTimeTest {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @Test
  void reportsSaturationAfterBlockedTaskButNotAfterWaitForTimer() throws Exception {
    CompletableFuture<Boolean> afterTask = new CompletableFuture<>();
    CompletableFuture<Boolean> afterTimer = new CompletableFuture<>();
    try (NettyEventLoop loop =
        new NettyEventLoop("busy", true, afterTimer::completeExceptionally)) {
      SaturationMeter meter = new SaturationMeter(loop);
      loop.execute(
          () -> {
            // The first period includes the time before the loop started.
            blockLoop(loop);
            meter.isSaturated(loop.getMonotonicNanos());
            blockLoop(loop);
            afterTask.complete(meter.isSaturated(loop.getMonotonicNanos()));
            loop.schedule(
                5 * PERIOD_NANOS,
                () -> afterTimer.complete(meter.isSaturated(loop.getMonotonicNanos())));
          });

      assertThat(afterTimer.get(30, TimeUnit.SECONDS)).isFalse();
      assertThat(afterTask).isCompletedWithValue(true);
    }
  }

  private static void blockLoop(NettyEventLoop loop) {
    long endNanos = loop.getMonotonicNanos() + PERIOD_NANOS;
    while (loop.getMonotonicNanos() < endNanos) {
      LockSupport.parkNanos(PERIOD_NANOS / 10);
    }
  }
}
