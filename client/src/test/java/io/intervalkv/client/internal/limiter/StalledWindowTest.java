package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No started call ends, and no virtual thread gets a carrier, so the window has one call. */
class StalledWindowTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private int startedCount;

  @ParameterizedTest
  @CsvSource({"0, 50", "1, 1"})
  void startsQueuedCallsOnlyIfTheRunningOnesWaitForTheApplication(
      int pendingRequestCount, int expectedStartedCount) {
    TransactionLimiter limiter =
        new TransactionLimiter(loop, 1 << 30, probe -> true, () -> pendingRequestCount, () -> 0);
    submitCall(limiter);
    loop.advanceMillis(10);
    for (int index = 0; index < 8; index++) {
      limiter.window.recordAttempt(loop.getMonotonicNanos());
    }
    loop.advanceMillis(100);

    for (int index = 1; index < 50; index++) {
      submitCall(limiter);
    }
    loop.advanceMillis(90);
    assertThat(startedCount).isOne();
    loop.advanceMillis(1000);

    assertThat(startedCount).isEqualTo(expectedStartedCount);
  }

  private void submitCall(TransactionLimiter limiter) {
    assertThat(limiter.tryAcceptCall(new CompletableFuture<>(), /* memory= */ null)).isNull();
    limiter.startQueue.addCall(
        new StartQueue.Call(() -> startedCount++, refusal -> {}),
        loop.getMonotonicNanos() + Duration.ofSeconds(10).toNanos());
  }
}
