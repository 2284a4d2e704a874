package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopWorkerTest {
  private static final int LOOP_COUNT = 3;
  private static final long LONG_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(100);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private List<NettyEventLoop> loops = createLoops(WriteScheduler.MIN_DELAY_NANOS);

  @AfterEach
  void closeLoops() {
    loops.forEach(NettyEventLoop::close);
    loops.forEach(NettyEventLoop::awaitTermination);
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void sharesOneThreadWhileIdleAndSplitsUnderLoad() {
    awaitThreadCount(1, () -> {});
    AtomicBoolean isLoaded = new AtomicBoolean(true);
    loops.forEach(loop -> submitTasksRepeatedly(loop, isLoaded));
    awaitThreadCount(LOOP_COUNT, () -> {});
    isLoaded.set(false);
  }

  @Test
  void splitsAfterTheIterationThatAnnouncesALoadIncrease() {
    mergeLoops();
    Thread sharedThread = callOnLoop(loops.get(0), Thread::currentThread);
    CompletableFuture<Thread> nextThread = new CompletableFuture<>();
    NettyEventLoop loop = loops.get(1);
    loop.execute(
        () -> {
          loop.announceLoadIncrease();
          loop.schedule(0, () -> nextThread.complete(Thread.currentThread()));
        });
    assertThat(nextThread.join()).isNotEqualTo(sharedThread);
  }

  @Test
  void keepsTheOrderOfFramesAndExcludesOtherThreadsDuringMoves() throws Exception {
    List<Acceptor> acceptors = new ArrayList<>();
    for (NettyEventLoop loop : loops) {
      AtomicBoolean isInUse = new AtomicBoolean();
      loop.execute(() -> useStateRepeatedly(loop, isInUse));
      acceptors.add(
          (handshake, connection) ->
              new NumberListener(
                  reason -> {},
                  number -> {
                    useState(loop, isInUse);
                    connection.send(writer -> writer.writeInt(number));
                  }));
    }
    try (NettyEventLoop clientLoop = new NettyEventLoop("client", true, fatalErrors::add);
        NettyServer server =
            NettyServer.listen(new NodeAddress("127.0.0.1", 0), loops, acceptors)) {
      mergeLoops();
      List<AtomicInteger> echoCounts = new ArrayList<>();
      for (Handshake.Purpose purpose :
          List.of(Handshake.Purpose.REQUESTS, Handshake.Purpose.REPLICATION)) {
        for (int index = 0; index < LOOP_COUNT; index++) {
          echoCounts.add(startEchoes(clientLoop, server.getPort(), purpose, index));
        }
      }
      for (int moveCount = 0; moveCount < 20; moveCount++) {
        if (moveCount % 2 == 0) {
          mergeLoops();
        } else {
          awaitThreadCount(LOOP_COUNT, () -> addSamples(LONG_SAMPLE_NANOS, 0));
        }
        for (AtomicInteger echoCount : echoCounts) {
          for (int count = echoCount.get(); echoCount.get() < count + 20; ) {
            assertThat(fatalErrors.poll(POLL_NANOS, TimeUnit.NANOSECONDS)).isNull();
          }
        }
      }
    }
  }

  @Test
  void registersAnAcceptedChannelWithItsOwnerOnASharedThread() throws Exception {
    mergeLoops();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SocketChannel channel = Sockets.createChannel();
      loops.get(0).getIoLoop().register(channel).sync();
      channel.connect(server.getLocalSocketAddress()).sync();
      CompletableFuture<Void> move = new CompletableFuture<>();
      loops
          .get(0)
          .execute(() -> Sockets.moveChannel(channel, loops.get(1), () -> move.complete(null)));
      move.join();
      assertThat((Object) channel.eventLoop()).isSameAs(loops.get(1).getIoLoop());
      channel.close().sync();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesTheOtherLoopsAfterOneHasClosed(int closedIndex) {
    mergeLoops();
    loops.get(closedIndex).close();
    loops.get(closedIndex).awaitTermination();
    CompletableFuture<Void> timer = new CompletableFuture<>();
    loops.get(2).execute(() -> loops.get(2).schedule(POLL_NANOS, () -> timer.complete(null)));
    timer.join();
  }

  @Test
  void continuesOnAnotherThreadWhileABlockingCallStalls() {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    Thread stalledThread = awaitInlineCall(disk::join);

    assertThat(callOnLoop(loops.get(1), Thread::currentThread)).isNotEqualTo(stalledThread);
    assertThat(tryInlineCall(() -> {})).as("a call without a standby thread").isNull();

    disk.complete(null);
    CompletableFuture<Void> secondDisk = new CompletableFuture<>();
    assertThat(awaitInlineCall(secondDisk::join)).isNotEqualTo(stalledThread);
    assertThat(callOnLoop(loops.get(1), Thread::currentThread)).isEqualTo(stalledThread);
    secondDisk.complete(null);
  }

  @Test
  void makesNoBlockingCallWhileAnyLoopHasRounds() {
    awaitInlineCall(() -> {});
    NettyEventLoop leader = loops.get(1);
    CompletableFuture.runAsync(() -> leader.deferRequests(Long.MAX_VALUE), leader::execute).join();
    assertThat(tryInlineCall(() -> {})).isNull();
  }

  @Test
  void completesTheBlockingCallsOfOneIterationTogether() {
    closeLoops();
    loops = createLoops(TimeUnit.HOURS.toNanos(1));
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    List<Runnable> jobs = startCallsInOneIteration(completions);

    for (Runnable job : jobs) {
      loops.forEach(loop -> callOnLoop(loop, Thread::currentThread));
      assertThat(completions).noneMatch(CompletableFuture::isDone);
      job.run();
    }

    completions.forEach(CompletableFuture::join);
  }

  @Test
  void completesTheOtherBlockingCallsWhileOneStalls() {
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    List<Runnable> jobs = startCallsInOneIteration(completions);

    for (int index = 0; index < LOOP_COUNT; index++) {
      jobs.get(index).run();
      int expectedCount = index + 1;
      while (completions.stream().filter(CompletableFuture::isDone).count() < expectedCount) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  /** Returns the jobs that the fallback has received, without running them. */
  private List<Runnable> startCallsInOneIteration(List<CompletableFuture<Void>> completions) {
    mergeLoops();
    List<CompletableFuture<Runnable>> jobs = new ArrayList<>();
    Runnable submission =
        () -> {
          for (NettyEventLoop loop : loops) {
            CompletableFuture<Void> completion = new CompletableFuture<>();
            CompletableFuture<Runnable> job = new CompletableFuture<>();
            completions.add(completion);
            jobs.add(job);
            loop.deferRequests(Long.MAX_VALUE);
            loop.executeBlocking(() -> () -> completion.complete(null), job::complete);
          }
        };
    CompletableFuture.runAsync(submission, loops.get(0)::execute).join();
    return jobs.stream().map(CompletableFuture::join).toList();
  }

  private List<NettyEventLoop> createLoops(long minWaitNanos) {
    LoopGroup group = new LoopGroup(minWaitNanos);
    group.enableSharedThreads();
    return Stream.generate(() -> new NettyEventLoop(group, "test", true, null, fatalErrors::add))
        .limit(LOOP_COUNT)
        .toList();
  }

  private void mergeLoops() {
    awaitThreadCount(1, () -> addSamples(0, LONG_SAMPLE_NANOS));
  }

  private void addSamples(long cpuNanos, long idleNanos) {
    loops.forEach(loop -> loop.getMovableLoop().homeWorker.load.addSample(cpuNanos, idleNanos));
  }

  /** The queries cause the iterations in which the workers take their samples. */
  private void awaitThreadCount(int expectedCount, Runnable action) {
    while (loops.stream().map(loop -> callOnLoop(loop, Thread::currentThread)).distinct().count()
        != expectedCount) {
      action.run();
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private Thread awaitInlineCall(Runnable call) {
    while (true) {
      mergeLoops();
      Thread thread = tryInlineCall(call);
      if (thread != null) {
        return thread;
      }
    }
  }

  /** Returns the loop's thread once it has begun {@code call}, or null if it has declined it. */
  private Thread tryInlineCall(Runnable call) {
    CompletableFuture<Thread> result = new CompletableFuture<>();
    NettyEventLoop loop = loops.get(0);
    loop.execute(
        () ->
            loop.executeBlocking(
                () -> {
                  result.complete(Thread.currentThread());
                  call.run();
                  return () -> {};
                },
                declined -> result.complete(null)));
    return result.join();
  }

  private static <T> T callOnLoop(NettyEventLoop loop, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, loop::execute).join();
  }

  private static void submitTasksRepeatedly(NettyEventLoop loop, AtomicBoolean isLoaded) {
    if (isLoaded.get()) {
      loop.execute(() -> submitTasksRepeatedly(loop, isLoaded));
    }
  }

  private static void useStateRepeatedly(NettyEventLoop loop, AtomicBoolean isInUse) {
    useState(loop, isInUse);
    loop.deferRequests(loop.getMonotonicNanos() + POLL_NANOS);
    loop.schedule(2 * POLL_NANOS, () -> useStateRepeatedly(loop, isInUse));
  }

  private static void useState(NettyEventLoop loop, AtomicBoolean isInUse) {
    assertThat(isInUse.getAndSet(true)).as("another thread uses the loop").isFalse();
    assertThat(loop.isLoopThread()).isTrue();
    isInUse.set(false);
  }

  /** Keeps several consecutive numbers in flight, and returns the count of their echoes. */
  private static AtomicInteger startEchoes(
      NettyEventLoop loop, int port, Handshake.Purpose purpose, int loopIndex) {
    int windowSize = 8;
    AtomicInteger echoCount = new AtomicInteger();
    CompletableFuture<Connection> connection = new CompletableFuture<>();
    NumberListener listener =
        new NumberListener(
            Assertions::fail,
            number -> {
              assertThat(number).isEqualTo(echoCount.getAndIncrement());
              loop.schedule(
                  POLL_NANOS,
                  () -> connection.join().send(writer -> writer.writeInt(number + windowSize)));
            });
    Handshake handshake =
        new Handshake(
            purpose, 1, Endpoints.createEndpoint(2, 0), Endpoints.createEndpoint(1, loopIndex));
    loop.execute(
        () -> {
          connection.complete(
              loop.connect(new NodeAddress("127.0.0.1", port), handshake, listener));
          for (int index = 0; index < windowSize; index++) {
            int number = index;
            connection.join().send(writer -> writer.writeInt(number));
          }
        });
    return echoCount;
  }

  private record NumberListener(Consumer<String> closeHandler, IntConsumer consumer)
      implements ConnectionListener {
    @Override
    public void handleFrame(BinaryReader frame) {
      consumer.accept(frame.readInt());
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      closeHandler.accept(reason);
    }
  }
}
