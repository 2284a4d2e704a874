package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.node.NodeEnvironment;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalEnvironmentTest {
  private final StopSignal stopSignal = new StopSignal();
  private final List<Integer> receivedFrames = new CopyOnWriteArrayList<>();

  private final ConnectionListener failingListener =
      new ConnectionListener() {
        @Override
        public void handleFrame(BinaryReader frame) {
          receivedFrames.add(frame.readInt());
          stopSignal.reportFailure(new IllegalStateException("injected fatal error"));
        }

        @Override
        public void handleClose(String reason, boolean isRefused) {}
      };

  @Test
  void deliversNoFrameAfterAFatalError(@TempDir Path path) throws Exception {
    NodeAddress address = new NodeAddress(PortAllocator.HOST, PortAllocator.allocateRange(1));
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      LocalEnvironment environment =
          new LocalEnvironment(address, ConnectionLimits.DEFAULT, null, directory, stopSignal);
      try {
        environment.addLoop(new ReplaceableEngine(new MemoryEngineDirectory(new MemoryEngine())));
        environment.listen(List.of((_, _) -> failingListener));
        NodeEnvironment.LoopResources resources = environment.getLoops().getFirst();
        resources.eventLoop().execute(() -> sendTwoFrames(resources, address));
        assertThat(stopSignal.awaitStop(Duration.ofSeconds(30))).isTrue();
      } finally {
        environment.stopThreads();
      }
    }
    assertThat(receivedFrames).containsExactly(1);
  }

  /** The storage engine is closed next, and a task that still used it would crash the process. */
  @Test
  void waitsForATaskThatOutlastsTheCloseTimeoutOfItsLoop(@TempDir Path path) throws Exception {
    CountDownLatch taskStart = new CountDownLatch(1);
    AtomicBoolean isTaskFinished = new AtomicBoolean();
    try (DataDirectory directory = DataDirectory.lockDirectory(path)) {
      LocalEnvironment environment =
          new LocalEnvironment(
              new NodeAddress("127.0.0.1", 0),
              ConnectionLimits.DEFAULT,
              null,
              directory,
              stopSignal);
      environment.addLoop(new ReplaceableEngine(new MemoryEngineDirectory(new MemoryEngine())));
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
    }
  }

  private void sendTwoFrames(NodeEnvironment.LoopResources resources, NodeAddress address) {
    int endpoint = Endpoints.createEndpoint(1, 0);
    Handshake handshake = new Handshake(Handshake.Purpose.REQUESTS, 1, endpoint, endpoint);
    Connection connection = resources.connector().connect(address, handshake, failingListener);
    connection.send(writer -> writer.writeInt(1));
    connection.send(writer -> writer.writeInt(2));
  }
}
