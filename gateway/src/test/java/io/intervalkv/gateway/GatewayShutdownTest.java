package io.intervalkv.gateway;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatewayShutdownTest {
  /** A session can be in the middle of a write, which throws if the socket's thread has ended. */
  @Test
  void stopsTheThreadsOfTheSocketsAfterTheSessions() throws InterruptedException {
    Set<Thread> otherThreads = Thread.getAllStackTraces().keySet();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway gateway = new TestGateway(cluster)) {
      Set<Thread> socketThreads =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("gateway-io"))
              .filter(thread -> !otherThreads.contains(thread))
              .collect(toSet());
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      gateway.server.getSessions().forEach(session -> session.loop().execute(resumption::join));
      Thread closer = Thread.ofPlatform().start(gateway.server::close);
      try {
        assertThat(closer.join(Duration.ofSeconds(1))).isFalse();
        assertThat(socketThreads).anyMatch(Thread::isAlive);
      } finally {
        resumption.complete(null);
      }
    }
  }
}
