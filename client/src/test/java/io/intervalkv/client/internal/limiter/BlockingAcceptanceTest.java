package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlockingAcceptanceTest {
  /** Each stands for another thread, and runs during the limiter's next call of its loop. */
  private final Queue<Runnable> concurrentTasks = new ArrayDeque<>();

  @Test
  void acceptsACallIfAnotherThreadTakesTheMemoryThatItFoundFree() {
    ManualEventLoop loop = new ManualEventLoop();
    TransactionLimiter limiter =
        new TransactionLimiter(
            addConcurrentTasks(loop), /* maxHeapBytes= */ 2048, task -> false, () -> 1, () -> 0);
    TransactionLimiter.BodyMemory memory = limiter.getBodyMemory(getClass());
    concurrentTasks.add(() -> limiter.countCall(new CompletableFuture<>(), memory));

    assertThat(
            limiter.acceptBlockingCall(
                new CompletableFuture<>(), memory, loop.getNanosAfterMillis(10_000), () -> {}))
        .isNull();
    assertThat(concurrentTasks).isEmpty();
    assertThat(limiter.refuseExcessCall(memory)).hasMessageContaining("share of the heap");
  }

  @Test
  void refusesAQueuedCallWhoseThreadResumesAfterItsDeadline() {
    ManualEventLoop loop = new ManualEventLoop();
    TransactionLimiter limiter =
        new TransactionLimiter(loop, 1 << 30, task -> false, () -> 1, () -> 0);
    long deadlineNanos = loop.getNanosAfterMillis(10_000);
    limiter.startQueue.addCall(new StartQueue.Call(() -> {}, refusal -> {}), deadlineNanos);

    assertThat(
            limiter.acceptBlockingCall(
                new CompletableFuture<>(),
                limiter.getBodyMemory(getClass()),
                deadlineNanos,
                () -> {
                  limiter.startQueue.close(); // A closed queue starts each call on its own thread.
                  loop.advanceClocks(Duration.ofSeconds(10));
                }))
        .hasMessageContaining("did not start in time");
  }

  private EventLoop addConcurrentTasks(EventLoop loop) {
    return (EventLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (proxy, method, arguments) -> {
              if (!concurrentTasks.isEmpty()) {
                concurrentTasks.remove().run();
              }
              return method.invoke(loop, arguments);
            });
  }
}
