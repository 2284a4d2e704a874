package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BusyTimeTest {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @Test
  void countsBlockedTaskAsBusyButNotWaitForTimer() throws Exception {
    CompletableFuture<Boolean> afterTask = new CompletableFuture<>();
    CompletableFuture<Boolean> afterTimer = new CompletableFuture<>();
    try (NettyEventLoop loop =
        new NettyEventLoop("busy", true, afterTimer::completeExceptionally)) {

      loop.execute(
          () -> {
            long initialNanos = loop.getBusyNanos();
            blockLoop(loop);
            long busyNanos = loop.getBusyNanos();
            afterTask.complete(busyNanos - initialNanos >= PERIOD_NANOS);
            loop.schedule(
                5 * PERIOD_NANOS,
                () -> afterTimer.complete(loop.getBusyNanos() - busyNanos >= 4 * PERIOD_NANOS));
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
