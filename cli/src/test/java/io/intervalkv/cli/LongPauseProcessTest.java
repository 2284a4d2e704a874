package io.intervalkv.cli;

import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.Key;
import io.intervalkv.server.peer.FailureDetectionSettings;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** SIGSTOP for longer than a real server process may pause and keep its votes. */
class LongPauseProcessTest {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PAUSE =
      Duration.ofNanos(FailureDetectionSettings.DEFAULT.getMaxPauseNanos()).plusSeconds(1);
  private static final Key KEY = Key.of("key");
  private static final byte[] VALUE = {1};

  @Test
  void restartsAllNodesInsideTheirProcessesAndKeepsTheData() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                LocalClusterSettings.createWithFreePorts(3, 2).withLoopCount(1));
        Database database =
            Database.connect(
                cluster.getConnectString(), DatabaseOptions.DEFAULT.withTimeout(WAIT_TIMEOUT))) {
      database.runTransaction(
          transaction -> {
            transaction.put(KEY, VALUE);
            return true;
          });

      cluster.getNodes().forEach(NodeProcess::pause);
      Thread.sleep(PAUSE);
      cluster.getNodes().forEach(NodeProcess::resume);

      for (NodeProcess node : cluster.getNodes()) {
        waitUntil(
            WAIT_TIMEOUT, () -> Files.readString(node.getLogFile()).contains("no thread has run"));
      }
      assertThat(database.beginTransaction().get(KEY)).contains(VALUE);
      assertThat(cluster.getNodes()).allMatch(NodeProcess::isRunning);
    }
  }
}
