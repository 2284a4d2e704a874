package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandTest {
  private final LocalClusterSettings settings =
      LocalClusterSettings.createWithFreePorts(4, 2).withNodeCounts(4, 3).withLoopCount(1);

  @TempDir Path directory;

  /** Its connect string has only node 1, and its first map only the initial nodes. */
  private Database session;

  private LocalCluster cluster;

  @BeforeEach
  void startThreeNodes() {
    cluster = LocalCluster.open(directory, settings);
    LocalCluster.open(directory, settings.withNodeCounts(3, 3)).start();
    session = Database.connect(cluster.getNodes().getFirst().getAddress().toString());
  }

  @AfterEach
  void killNodes() {
    cluster.getNodes().forEach(NodeProcess::kill);
    session.close();
  }

  @Test
  void replacesANodeAndRefusesChangesThatCannotFinish() {
    runClient("put", "key", "value").assertSuccess();
    runClient("node", "remove", "1").assertError(ExitCode.FAILURE, "only 2 other nodes");
    runClient("node", "drain", "4").assertError(ExitCode.USAGE_ERROR, "no node 4");
    startCluster("--nodes=2").assertError(ExitCode.USAGE_ERROR, "node remove");

    startCluster("--nodes=4").assertSuccess();
    runClient("node", "drain", "2").assertError(ExitCode.FAILURE, "zone");
    NodeProcess firstNode = cluster.getNodes().getFirst();
    JsonObject drained = runJson("node", "drain", firstNode.getAddress().toString(), "--json");
    assertThat(drained.get("state").getAsString()).isEqualTo("drained");
    assertThat(runClient("node", "list").assertSuccess())
        .containsPattern("\n1 +127.0.0.1:\\d+ +zone1 +drained +up +0 +0\n");

    assertThat(runClient("node", "drain", "1", "--cancel").assertSuccess()).contains("is active");
    assertThat(runJson("node", "remove", "1", "--json").get("state").getAsString())
        .isEqualTo("removed");
    assertThat(runClient("node", "remove", "1").assertSuccess()).contains("node 1 is removed");
    assertThat(Polling.waitUntil(() -> !firstNode.isRunning(), Duration.ofMinutes(1))).isTrue();
    startCluster().assertSuccess();
    assertThat(runJson("node", "list", "--json").getAsJsonArray("nodes"))
        .map(JsonElement::getAsJsonObject)
        .map(node -> node.get("node_id") + ":" + node.get("replica_count"))
        .containsExactly("2:3", "3:3", "4:3");
    Optional<byte[]> value = session.runTransaction(transaction -> transaction.get(Key.of("key")));
    assertThat(value).contains("value".getBytes(StandardCharsets.UTF_8));
    assertThat(session.getClusterStatus().nodes())
        .map(report -> report.node().nodeId())
        .containsExactly(2, 3, 4);

    cluster.getNodes().get(1).kill();
    CommandResult wait = runClient("node", "wait", "--max-wait=1");
    assertThat(wait.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(wait.stderr()).contains("node 2", "is unreachable: ", "Connection refused");
  }

  private CommandResult startCluster(String... flags) {
    ProcessBuilder builder = Commands.createCommand("cluster", "start", "--directory=" + directory);
    builder.command().addAll(List.of(flags));
    return Commands.runProcess(builder);
  }

  private JsonObject runJson(String... arguments) {
    CommandResult result = runClient(arguments);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return JsonParser.parseString(result.getStdout()).getAsJsonObject();
  }

  private CommandResult runClient(String... arguments) {
    return Commands.runClient(cluster.getConnectString(), arguments);
  }
}
