package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.PauseDetector;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.netty.channel.epoll.Epoll;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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
          new TaskGuard(stopSignal, new PauseDetector(FailureDetectionSettings.DEFAULT, () -> 0)));
  private final List<Integer> taskNumbers = new ArrayList<>();
  private final CompletableFuture<Void> loopThreadReached = new CompletableFuture<>();

  @BeforeEach
  void enableInlineTasks() {
    assumeTrue(Epoll.isAvailable());
    nettyLoop.execute(nettyLoop::enableInlineTasks);
  }

  @AfterEach
  void closeLoop() {
    nettyLoop.close();
  }

  @Test
  void passesAnEndlessChainOfInlineTasksToTheLoopInOrder() {
    runInline(
        () -> {
          submitChainedTask(0);
          submitChainedTask(1);
        });

    loopThreadReached.join();
    nettyLoop.close();
    assertThat(taskNumbers).isSorted().hasSize(taskNumbers.getLast() + 1);
  }

  @Test
  void runsNoTaskAfterAnInlineTaskHasFailed() {
    IllegalStateException exception = new IllegalStateException();
    runInline(
        () -> {
          submitChainedTask(0);
          throw exception;
        });

    assertThat(stopSignal.getFailure()).containsSame(exception);
    nettyLoop.close();
    assertThat(taskNumbers).isEmpty();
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

  private void submitChainedTask(int taskNumber) {
    loop.execute(
        () -> {
          taskNumbers.add(taskNumber);
          if (nettyLoop.isLoopThread()) {
            loopThreadReached.complete(null);
          } else {
            submitChainedTask(taskNumber + 2);
          }
        });
  }

  private void runInline(Runnable task) {
    AtomicBoolean hasRun = new AtomicBoolean();
    while (!hasRun.get()) {
      LockSupport.parkNanos(1_000_000);
      loop.executeInlineIfIdle(
          () -> {
            if (!nettyLoop.isLoopThread()) {
              hasRun.set(true);
              task.run();
            }
          });
    }
  }
}
