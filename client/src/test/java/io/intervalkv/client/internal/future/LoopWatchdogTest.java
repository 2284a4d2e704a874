package io.intervalkv.client.internal.future;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.netty.NettyEventLoop;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** {@code BlockingApiTest} covers the loops that application code does block. */
class LoopWatchdogTest {
  private static final String ITERATION = "io.intervalkv.transport.netty.LoopThreads#runIteration";
  private static final String CALLER = "io.intervalkv.transport.netty.LoopThreads#runUntilComplete";
  private static final String CALLBACKS =
      "io.intervalkv.client.internal.future.GuardedFuture#setValue";
  private static final String PARK = "jdk.internal.misc.Unsafe#park";

  @Test
  void failsNoCallWhileTheLoopWaitsForALockOfTheTransport() throws InterruptedException {
    BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
    Semaphore lock = new Semaphore(0);
    try (NettyEventLoop loop = NettyEventLoop.startSessionLoop("session", null, errors::add)) {
      OpenCalls calls = new OpenCalls();
      calls.addCall(errors::add, /* isFromLoop= */ true);
      LoopWatchdog.watchLoop(loop.getSessionLoop(), calls);
      CompletableFuture<Boolean> isInterrupted = new CompletableFuture<>();
      // A method reference has no frame, so the transport appears to wait itself.
      loop.execute(lock::acquireUninterruptibly);
      loop.execute(() -> isInterrupted.complete(Thread.interrupted()));

      Throwable error = errors.poll(4, TimeUnit.SECONDS);
      lock.release();

      assertThat(error).isNull();
      assertThat(isInterrupted.join()).isFalse();
    }
  }

  @Test
  void ignoresTheFramesOfABlockingCallerThatRunsTheLoop() {
    assertThat(
            findBlockingClass(PARK, "io.netty.buffer.PoolArena#lock", ITERATION, CALLER, "App#run"))
        .isNull();
    assertThat(findBlockingClass(PARK, "Listener#accept", CALLBACKS, ITERATION, CALLER, "App#run"))
        .isEqualTo("Listener");
  }

  @Test
  void ignoresALibraryThatTheTransportCalls() {
    assertThat(
            findBlockingClass(
                PARK, "org.provider.Cipher#update", "io.netty.handler.ssl.Ssl#wrap", ITERATION))
        .isNull();
  }

  @Test
  void reportsAnApplicationThatWaitsInNetty() {
    assertThat(findBlockingClass(PARK, "io.netty.Promise#sync", "App#run", CALLBACKS, ITERATION))
        .isEqualTo("App");
  }

  /** Each of {@code methods} has the form {@code CLASS#METHOD}, and the innermost is first. */
  private static @Nullable String findBlockingClass(String... methods) {
    StackTraceElement[] stackTrace =
        Arrays.stream(methods)
            .map(method -> method.split("#", 2))
            .map(names -> new StackTraceElement(names[0], names[1], null, -1))
            .toArray(StackTraceElement[]::new);
    StackTraceElement frame = LoopStack.findBlockingFrame(stackTrace, /* isParked= */ true);
    return frame == null ? null : frame.getClassName();
  }
}
