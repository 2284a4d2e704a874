package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.lang.reflect.Proxy;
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
            addConcurrentTasks(loop), /* maxHeapBytes= */ 2048, task -> false, () -> 1);
    TransactionLimiter.BodyMemory memory = limiter.getBodyMemory(getClass());
    concurrentTasks.add(() -> limiter.countCall(new CompletableFuture<>(), memory));

    assertThat(
            limiter.acceptBlockingCall(
                new CompletableFuture<>(), memory, loop.getNanosAfterMillis(10_000), () -> {}))
        .isNull();
    assertThat(concurrentTasks).isEmpty();
    assertThat(limiter.refuseExcessCall(memory)).hasMessageContaining("share of the heap");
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
