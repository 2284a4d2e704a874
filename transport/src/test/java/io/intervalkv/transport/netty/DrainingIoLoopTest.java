package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Future;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DrainingIoLoopTest {
  private final AtomicBoolean hasTaskRun = new AtomicBoolean();
  private final CompletableFuture<Boolean> offerStart = new CompletableFuture<>();
  private final CompletableFuture<Boolean> offerRelease = new CompletableFuture<>();

  @Test
  @Timeout(60)
  void runsATaskThatIsEnqueuedAfterTheShutdown() throws Exception {
    Runnable lateTask = () -> hasTaskRun.set(true);
    DrainingIoLoop loop =
        new DrainingIoLoop("draining", /* isDaemon= */ true, Sockets.createIoHandlerFactory()) {
          @Override
          protected Queue<Runnable> newTaskQueue(int maxPendingTasks) {
            return createQueue(lateTask);
          }
        };
    Thread loopThread = loop.submit(Thread::currentThread).get();
    Thread submitter = new Thread(() -> loop.execute(lateTask));
    submitter.start();
    offerStart.get();

    Future<?> termination = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!termination.isDone()
        && !(loop.isShutdown() && loopThread.getState() == Thread.State.TIMED_WAITING)) {
      Thread.sleep(1);
    }
    offerRelease.complete(true);
    submitter.join();
    termination.get();

    assertThat(hasTaskRun).isTrue();
  }

  /** Returns a queue whose offer of {@code delayedTask} waits for {@link #offerRelease}. */
  private Queue<Runnable> createQueue(Runnable delayedTask) {
    return new ConcurrentLinkedQueue<>() {
      @Override
      public boolean offer(Runnable task) {
        if (task.equals(delayedTask)) {
          offerStart.complete(true);
          offerRelease.join();
        }
        return super.offer(task);
      }

      @Override
      public boolean remove(Object task) {
        throw new UnsupportedOperationException("Netty's task queue supports no removal");
      }
    };
  }
}
