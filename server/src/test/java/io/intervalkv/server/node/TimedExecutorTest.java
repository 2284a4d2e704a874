package io.intervalkv.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TimedExecutorTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private final TimedExecutor executor =
      new TimedExecutor(
          loop,
          new BlockingExecutor() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> callback) {
              queuedTasks.add(() -> callback.accept(task.get()));
            }
          });

  @Test
  void reportsStallOnlyWhileNoTaskFinishes() {
    for (int index = 0; index < 100; index++) {
      executor.submit(() -> "row", _ -> {});
    }
    while (queuedTasks.size() > 1) {
      loop.advanceMillis(2);
      assertThat(executor.getStallNanos()).isEqualTo(Duration.ofMillis(2).toNanos());
      queuedTasks.remove().run();
    }

    loop.advanceMillis(400);
    assertThat(executor.getStallNanos()).isEqualTo(Duration.ofMillis(400).toNanos());

    queuedTasks.remove().run();
    loop.advanceMillis(400);
    assertThat(executor.getStallNanos()).isZero();
  }
}
