package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.PauseDetector;
import io.intervalkv.transport.netty.NettyEventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuardedEventLoopTest {
  private final StopSignal stopSignal = new StopSignal();
  private final NettyEventLoop nettyLoop =
      new NettyEventLoop("test", true, stopSignal::reportFailure);
  private final GuardedEventLoop loop =
      new GuardedEventLoop(
          nettyLoop,
          new TaskGuard(
              stopSignal,
              new PauseDetector(
                  FailureDetectionSettings.DEFAULT, NettyEventLoop::getProcessNanos)));

  @AfterEach
  void closeLoop() {
    nettyLoop.close();
  }

  @Test
  void advancesTimeOnlyBetweenEvents() {
    CompletableFuture<List<Long>> times = new CompletableFuture<>();
    loop.execute(
        () -> {
          long firstNanos = loop.getMonotonicNanos();
          while (nettyLoop.getMonotonicNanos() == firstNanos) {
            Thread.onSpinWait();
          }
          long secondNanos = loop.getMonotonicNanos();
          long otherThreadNanos = CompletableFuture.supplyAsync(loop::getMonotonicNanos).join();
          loop.schedule(
              1_000_000,
              () ->
                  times.complete(
                      List.of(
                          secondNanos - firstNanos,
                          otherThreadNanos - firstNanos,
                          loop.getMonotonicNanos() - firstNanos)));
        });

    assertThat(times.join().get(0)).isZero();
    assertThat(times.join().get(1)).isPositive();
    assertThat(times.join().get(2)).isGreaterThanOrEqualTo(1_000_000);
  }
}
