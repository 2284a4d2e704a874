package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.channel.epoll.Epoll;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InlineTaskTest {
  private static final int TASK_COUNT = 1000;

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("inline", true, fatalErrors::add);
  private final AtomicBoolean isLoopStateInUse = new AtomicBoolean();

  @BeforeEach
  void enableInlineTasks() {
    assumeTrue(Epoll.isAvailable());
    loop.execute(loop::enableInlineTasks);
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(fatalErrors).isEmpty();
    assertThat(loop.tryRunInline(() -> true)).as("an inline task after the close").isFalse();
  }

  @Test
  void neverOvertakesAQueuedTask() {
    AtomicInteger runCount = new AtomicInteger();
    for (int count = 1; count <= TASK_COUNT; count++) {
      int expectedCount = count;
      loop.execute(runCount::incrementAndGet);
      runInline(() -> assertThat(runCount).hasValue(expectedCount));
    }
  }

  @Test
  void runsTimersWhateverTheLoopIsWaitingFor() {
    for (long delayMicros : new long[] {5000, 5000, 10, 20_000, 0, 5000}) {
      CompletableFuture<Boolean> isLoopThread = new CompletableFuture<>();
      runInline(
          () ->
              loop.schedule(1000 * delayMicros, () -> isLoopThread.complete(loop.isLoopThread())));
      assertThat(isLoopThread.join()).isTrue();
      runInline(() -> loop.schedule(TimeUnit.HOURS.toNanos(1), () -> {}));
    }
  }

  @Test
  void endsADeferralWhoseTimerExpiresInTheTaskQueue() {
    long delayNanos = RequestPoller.INTERVAL_NANOS;
    for (int index = 0; index < 100; index++) {
      CompletableFuture<Boolean> isDeferring = new CompletableFuture<>();
      runInline(
          () -> {
            loop.execute(() -> spinForNanos(2 * delayNanos));
            loop.deferRequests(loop.getMonotonicNanos() + delayNanos);
            loop.schedule(delayNanos, () -> isDeferring.complete(loop.poller.isDeferring()));
          });
      assertThat(isDeferring.join()).isFalse();
    }
  }

  @Test
  void reportsAnExceptionAsAFatalError() throws InterruptedException {
    IllegalStateException exception = new IllegalStateException();
    runInline(
        () -> {
          throw exception;
        });

    assertThat(fatalErrors.take()).isSameAs(exception);
  }

  @Test
  void writesItsFramesAndExcludesInputAndTimers() throws Exception {
    Acceptor echoAcceptor =
        (handshake, connection) ->
            new NumberListener(number -> connection.send(writer -> writer.writeInt(number)));
    try (NettyEventLoop serverLoop = new NettyEventLoop("server", true, fatalErrors::add);
        NettyServer server =
            NettyServer.listen(
                new NodeAddress("127.0.0.1", 0), List.of(serverLoop), List.of(echoAcceptor))) {
      Semaphore replies = new Semaphore(0);
      NumberListener listener =
          new NumberListener(
              number -> {
                useLoopState();
                assertThat(number).isEqualTo(replies.availablePermits());
                replies.release();
              });
      Handshake handshake =
          new Handshake(
              Handshake.Purpose.REQUESTS, 1, Endpoints.NONE, Endpoints.createEndpoint(1, 0));
      NodeAddress address = new NodeAddress("127.0.0.1", server.getPort());
      Connection connection =
          CompletableFuture.supplyAsync(
                  () -> loop.connect(address, handshake, listener), loop::execute)
              .join();

      for (int index = 0; index < TASK_COUNT; index++) {
        int number = index;
        runInline(
            () -> {
              useLoopState();
              connection.send(writer -> writer.writeInt(number));
              loop.schedule(100_000, this::useLoopState);
            });
      }

      replies.acquire(TASK_COUNT);
    }
  }

  private void useLoopState() {
    if (isLoopStateInUse.getAndSet(true)) {
      fatalErrors.add(new AssertionError("two threads use the state of the loop"));
    }
    spinForNanos(50_000);
    isLoopStateInUse.set(false);
  }

  private static void spinForNanos(long durationNanos) {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < durationNanos; ) {
      Thread.onSpinWait();
    }
  }

  private void runInline(Runnable task) {
    while (!loop.tryRunInline(
        () -> {
          task.run();
          return true;
        })) {
      LockSupport.parkNanos(1);
    }
  }

  private record NumberListener(IntConsumer consumer) implements ConnectionListener {
    @Override
    public void handleFrame(BinaryReader frame) {
      consumer.accept(frame.readInt());
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {}
  }
}
