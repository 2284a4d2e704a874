package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.PoolArenaMetric;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.BindException;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocking callers exchange frames with an echo server. A lost wake-up hangs a test. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionIoLoopTest {
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
  private final NettyEventLoop serverLoop = new NettyEventLoop("server", true, fatalErrors::add);
  private final NettyEventLoop loop =
      NettyEventLoop.startSessionLoop("session", null, fatalErrors::add);

  // Confined to the session's loop, and not thread-safe.
  private final Queue<CompletableFuture<Thread>> pendingEchoes = new ArrayDeque<>();
  private int echoCount;
  private Connection connection;

  @BeforeEach
  void connect() throws BindException {
    Acceptor acceptor =
        (handshake, accepted) ->
            createListener(frame -> accepted.send(frame::transferRemainingBytes));
    NettyServer server =
        NettyServer.listen(new NodeAddress("127.0.0.1", 0), List.of(serverLoop), List.of(acceptor));
    loop.execute(
        () -> {
          loop.startPacing(pendingEchoes::size);
          connection =
              loop.connect(
                  new NodeAddress("127.0.0.1", server.getPort()),
                  new Handshake(Handshake.Purpose.REQUESTS, 5, Endpoints.NONE, 0),
                  createListener(
                      frame -> {
                        echoCount++;
                        pendingEchoes.remove().complete(Thread.currentThread());
                      }));
        });
    awaitOperation(this::sendFrame);
  }

  @AfterEach
  void stopLoops() {
    loop.close();
    serverLoop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsACallerReadItsOwnReply(boolean isVirtual) throws Exception {
    runCallers(
        1,
        isVirtual,
        () -> {
          List<Thread> readers = new ArrayList<>();
          for (int index = 0; index < 1000; index++) {
            readers.add(awaitOperation(this::sendFrame));
          }
          assertThat(readers).contains(Thread.currentThread());
        });
  }

  /** 300 callers exceed the count of pending requests at which the background thread takes over. */
  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "300,false", "300,true"})
  void completesTheCallsAndTimersOfConcurrentCallers(int callerCount, boolean isVirtual)
      throws Exception {
    int callCount = 3000 / callerCount;
    runCallers(
        callerCount,
        isVirtual,
        () -> {
          for (int index = 0; index < callCount; index++) {
            awaitOperation(this::sendFrame);
            if (index % 20 == 0) {
              awaitOperation(this::scheduleTimer);
            }
          }
        });

    assertThat(CompletableFuture.supplyAsync(() -> echoCount, loop::execute).join())
        .isEqualTo(1 + callerCount * callCount);
  }

  /** Other virtual threads occupy every carrier while a virtual caller is the poller. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void servesAPlatformThreadWhileVirtualCallersHaveNoCarrier(int callerCount) throws Exception {
    ExecutorService executor = createVirtualExecutor();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    Queue<CompletableFuture<Thread>> heldResults = new LinkedBlockingQueue<>();
    CountDownLatch waitingCount = new CountDownLatch(callerCount);
    List<Future<?>> results = new ArrayList<>();
    try {
      for (int index = 0; index < callerCount; index++) {
        results.add(
            executor.submit(
                () ->
                    awaitOperation(
                        result -> {
                          heldResults.add(result);
                          waitingCount.countDown();
                        })));
      }
      waitingCount.await();
      awaitOperation(this::sendFrame);
      CountDownLatch busyCount = new CountDownLatch(Runtime.getRuntime().availableProcessors());
      for (long index = busyCount.getCount(); index > 0; index--) {
        results.add(executor.submit(() -> occupyCarrier(busyCount, isRunning)));
      }
      busyCount.await();

      for (int index = 0; index < 100; index++) {
        awaitOperation(this::sendFrame);
        CompletableFuture<Thread> asyncResult = new CompletableFuture<>();
        loop.execute(() -> sendFrame(asyncResult));
        asyncResult.join();
      }
    } finally {
      isRunning.set(false);
      heldResults.forEach(result -> result.complete(Thread.currentThread()));
      executor.shutdown();
    }
    for (Future<?> result : results) {
      result.get();
    }
  }

  /** Repeats the stall of the carriers until it has met the virtual caller as the poller. */
  @Test
  void replacesAStalledPollerAfterAShortageOfDescriptors() throws Exception {
    AtomicInteger openCount = new AtomicInteger();
    loop.getSessionLoop().selector.replacementOpener =
        () -> {
          if (openCount.incrementAndGet() <= 3) {
            throw new IOException("Too many open files");
          }
          return Selector.open();
        };

    while (openCount.get() <= 3) {
      servesAPlatformThreadWhileVirtualCallersHaveNoCarrier(1);
    }
  }

  /** The test's thread stands for a virtual thread that holds the locks and has no carrier. */
  @Test
  void writesALargeFrameWhileTheSharedAllocatorIsLocked() throws ReflectiveOperationException {
    List<PoolArenaMetric> arenas =
        ((PooledByteBufAllocator) Sockets.CLIENT_ALLOCATOR).metric().directArenas();
    invokeArenaMethod(arenas, "lock");
    try {
      // The first frame can reuse a buffer from before the socket had a channel.
      for (int index = 0; index < 2; index++) {
        CompletableFuture<Thread> echo = new CompletableFuture<>();
        loop.execute(
            () -> {
              pendingEchoes.add(echo);
              connection.send(writer -> writer.writeBytes(new byte[100_000]));
            });

        assertThat(echo).succeedsWithin(Duration.ofSeconds(60));
      }
    } finally {
      invokeArenaMethod(arenas, "unlock");
    }
  }

  private static void invokeArenaMethod(List<PoolArenaMetric> arenas, String methodName)
      throws ReflectiveOperationException {
    Method method = Class.forName("io.netty.buffer.PoolArena").getDeclaredMethod(methodName);
    method.setAccessible(true);
    for (PoolArenaMetric arena : arenas) {
      method.invoke(arena);
    }
  }

  private static void occupyCarrier(CountDownLatch busyCount, AtomicBoolean isRunning) {
    busyCount.countDown();
    while (isRunning.get()) {
      Thread.onSpinWait();
    }
  }

  /** This module compiles for Java 17, and its tests run on a later release. */
  private static ExecutorService createVirtualExecutor() throws ReflectiveOperationException {
    return (ExecutorService)
        Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
  }

  @Test
  void runsNoBackgroundTaskOnACaller() {
    for (int index = 0; index < 200; index++) {
      Thread thread =
          awaitOperation(
              result ->
                  loop.getSessionLoop()
                      .runInBackground(() -> result.complete(Thread.currentThread())));
      assertThat(thread.getName()).startsWith("session");
    }
  }

  @Test
  void runsATimerAndReportsACloseAfterTheLastCallerHasLeft() throws InterruptedException {
    CompletableFuture<Thread> timerThread = new CompletableFuture<>();
    awaitOperation(
        result -> {
          scheduleTimer(timerThread);
          result.complete(Thread.currentThread());
        });
    timerThread.join();

    serverLoop.close();

    assertThat(closeReasons.take()).isNotEmpty();
  }

  @Test
  void keepsTheSocketAndTheStatusOfAnInterruptedCaller() {
    for (int index = 0; index < 200; index++) {
      Thread.currentThread().interrupt();
      awaitOperation(this::sendFrame);
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(closeReasons).isEmpty();
  }

  private void sendFrame(CompletableFuture<Thread> result) {
    pendingEchoes.add(result);
    connection.send(writer -> writer.writeByte(1));
  }

  private void scheduleTimer(CompletableFuture<Thread> result) {
    loop.schedule(
        loop.getRandom().nextLong(TimeUnit.MILLISECONDS.toNanos(3)),
        () -> result.complete(Thread.currentThread()));
  }

  private Thread awaitOperation(Consumer<CompletableFuture<Thread>> operation) {
    CompletableFuture<Thread> result = new CompletableFuture<>();
    assertThat(
            loop.getSessionLoop()
                .runUntilComplete(
                    () -> {
                      loop.execute(() -> operation.accept(result));
                      return result;
                    }))
        .isDone();
    return result.join();
  }

  private static void runCallers(int callerCount, boolean isVirtual, Runnable caller)
      throws Exception {
    ExecutorService executor =
        isVirtual ? createVirtualExecutor() : Executors.newCachedThreadPool();
    List<Future<?>> results = new ArrayList<>();
    for (int index = 0; index < callerCount; index++) {
      results.add(executor.submit(caller));
    }
    executor.shutdown();
    for (Future<?> result : results) {
      result.get();
    }
  }

  private ConnectionListener createListener(Consumer<BinaryReader> frameHandler) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        frameHandler.accept(frame);
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        closeReasons.add(reason);
      }
    };
  }
}
