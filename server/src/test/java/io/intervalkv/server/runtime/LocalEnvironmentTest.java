package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.node.NodeEnvironment;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.MachineRestoredException;
import io.intervalkv.server.peer.PauseDetector;
import io.intervalkv.server.restart.AdmissionHistories;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.memory.MemoryEngineDirectory;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.ConnectionLimits;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.PortAllocator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalEnvironmentTest {
  private final StopSignal stopSignal = new StopSignal();
  private final List<Integer> receivedFrames = new CopyOnWriteArrayList<>();
  private final AtomicLong clockNanos = new AtomicLong();

  @Test
  void deliversNoFrameAfterAFatalError(@TempDir Path path) throws Exception {
    deliverTwoFrames(
        path, _ -> stopSignal.reportFailure(new IllegalStateException("injected fatal error")));
    assertThat(receivedFrames).containsExactly(1);
  }

  /** The process pauses between two frames of one socket read, with a task in the queue. */
  @Test
  void runsNoFrameAndNoTaskAfterALongPause(@TempDir Path path) throws Exception {
    AtomicBoolean hasTaskRun = new AtomicBoolean();
    deliverTwoFrames(
        path,
        loop -> {
          loop.execute(() -> hasTaskRun.set(true));
          clockNanos.addAndGet(FailureDetectionSettings.DEFAULT.getMaxPauseNanos() + 1);
        });
    assertThat(receivedFrames).containsExactly(1);
    assertThat(hasTaskRun).isFalse();
    assertThat(stopSignal.getFailure()).containsInstanceOf(MachineRestoredException.class);
  }

  /**
   * The storage engine is closed next, and a task that still used it would crash the process. The
   * task also outlasts the longest tolerated pause, but it blocks only its loop.
   */
  @Test
  void waitsForATaskThatOutlastsTheCloseTimeoutOfItsLoop(@TempDir Path path) throws Exception {
    CountDownLatch taskStart = new CountDownLatch(1);
    AtomicBoolean isTaskFinished = new AtomicBoolean();
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      LocalEnvironment environment =
          createEnvironment(new NodeAddress("127.0.0.1", 0), directory, System::nanoTime);
      environment
          .getLoops()
          .getFirst()
          .eventLoop()
          .execute(
              () -> {
                taskStart.countDown();
                new CompletableFuture<Void>()
                    .completeOnTimeout(
                        null, NettyEventLoop.CLOSE_TIMEOUT_SECONDS + 1, TimeUnit.SECONDS)
                    .join();
                isTaskFinished.set(true);
              });
      taskStart.await();
      environment.stopThreads();
      assertThat(isTaskFinished).isTrue();
      assertThat(stopSignal.getFailure()).isEmpty();
    }
  }

  private LocalEnvironment createEnvironment(
      NodeAddress address, DataDirectory directory, LongSupplier clock) {
    LocalEnvironment environment =
        new LocalEnvironment(
            address,
            ConnectionLimits.DEFAULT,
            null,
            directory,
            stopSignal,
            new PauseDetector(FailureDetectionSettings.DEFAULT, clock));
    environment.addLoop(
        new ReplaceableEngine(new MemoryEngineDirectory(new MemoryEngine())),
        new AdmissionHistories());
    return environment;
  }

  /** Runs {@code frameAction} after each received frame, until the node stops. */
  private void deliverTwoFrames(Path path, Consumer<EventLoop> frameAction) throws Exception {
    NodeAddress address = new NodeAddress(PortAllocator.HOST, PortAllocator.allocateRange(1));
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      LocalEnvironment environment = createEnvironment(address, directory, clockNanos::get);
      try {
        NodeEnvironment.LoopResources resources = environment.getLoops().getFirst();
        ConnectionListener listener =
            new ConnectionListener() {
              @Override
              public void handleFrame(BinaryReader frame) {
                receivedFrames.add(frame.readInt());
                frameAction.accept(resources.eventLoop());
              }

              @Override
              public void handleClose(String reason, boolean isRefused) {}
            };
        environment.listen(List.of((_, _) -> listener));
        resources.eventLoop().execute(() -> sendTwoFrames(resources, address, listener));
        assertThat(stopSignal.awaitStop(Duration.ofSeconds(30))).isTrue();
      } finally {
        environment.stopThreads();
      }
    }
  }

  private static void sendTwoFrames(
      NodeEnvironment.LoopResources resources, NodeAddress address, ConnectionListener listener) {
    int endpoint = Endpoints.createEndpoint(1, 0);
    Handshake handshake = new Handshake(Handshake.Purpose.REQUESTS, 1, endpoint, endpoint);
    Connection connection = resources.connector().connect(address, handshake, listener);
    connection.send(writer -> writer.writeInt(1));
    connection.send(writer -> writer.writeInt(2));
  }
}
