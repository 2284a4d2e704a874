package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.localcluster.Polling;
import io.intervalkv.localcluster.Signals;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows a transaction that a paused participant keeps undecided through all diagnostics. */
class DiagnosticsCommandTest {
  private static final String SECRET = "secret-value";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final int basePort = LoopbackPorts.findFreeRange(2);
  private final String connectString = getAddress(1) + "," + getAddress(2);
  private final List<Process> servers = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void killServers() throws InterruptedException {
    for (Process server : servers) {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void namesTheShardTheBlockerAndTheTagButNoValue() throws IOException {
    startServer(1);
    startServer(2);
    Commands.runClient(connectString, "init").assertSuccess();
    Commands.runClient(connectString, "status", "--wait=60").assertSuccess();
    try (Database database = Database.connect(connectString)) {
      ClusterMap map = database.getClusterMap();
      Key liveKey = findKey(map, 1);
      Key pausedKey = findKey(map, 2);
      int pausedShardId = map.findShard(pausedKey.getHashPosition()).shardId();
      String pausedPartition = new String(pausedKey.getPartition(), StandardCharsets.UTF_8);
      assertThat(runClient("locate", pausedPartition).assertSuccess())
          .isEqualTo(
              "shard %d  leader on node 2  1 of 1 replicas healthy\nnode 2  %s  a\\\\b  leader\n"
                  .formatted(pausedShardId, getAddress(2)));

      // Ends any suspicion from the cluster's start, which would get the blocker rejected.
      database.runTransaction(
          transaction -> {
            transaction.delete(liveKey);
            transaction.delete(pausedKey);
            return null;
          });
      Transaction blocker =
          database.beginTransaction(
              TransactionOptions.DEFAULT
                  .withTag("batch\n\033[2J")
                  .withTimeout(Duration.ofSeconds(1)));
      blocker.put(liveKey, SECRET.getBytes(StandardCharsets.UTF_8));
      blocker.put(pausedKey, SECRET.getBytes(StandardCharsets.UTF_8));
      assertThat(Signals.trySendSignal(servers.get(1).toHandle(), "STOP")).isTrue();
      assertThat(blocker.commit()).isInstanceOf(CommitResult.Unknown.class);
      assertThatThrownBy(
              () ->
                  database
                      .beginTransaction(
                          TransactionOptions.DEFAULT
                              .withTag("checkout")
                              .withTimeout(Duration.ofSeconds(1)))
                      .get(liveKey))
          .isInstanceOf(DatabaseUnavailableException.class);

      String quotedTag = "\"batch\\x0a\\x1b[2J\"";
      CommandResult listing = runClient("undecided", "--timeout=2");
      assertThat(listing.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(listing.getStdout())
          .startsWith(blocker.getId().toString())
          .contains("tag " + quotedTag, "unavailable " + pausedShardId, "keys " + liveKey)
          .doesNotContain(SECRET);
      String expectedLine =
          "tag=\"checkout\" key=%s blocker=%s blocker_tag=%s"
              .formatted(liveKey, blocker.getId(), quotedTag);
      assertThat(Polling.waitUntil(() -> readLog().contains(expectedLine), TIMEOUT))
          .as(this::readLog)
          .isTrue();
      assertThat(readLog()).containsPattern("Slow read: duration_ms=\\d+ phase=key_wait");

      ProcessBuilder client =
          Commands.createCommand(
              "get", pausedPartition, "--timeout=2", "--connect=" + getAddress(1));
      client
          .environment()
          .put("INTERVALKV_JAVA_OPTIONS", "-Dorg.slf4j.simpleLogger.defaultLogLevel=info");
      assertThat(Commands.runProcess(client).stderr())
          .containsPattern(
              "Slow transaction: duration_ms=\\d+ phase=read phase_ms=\\d+ shard=" + pausedShardId);

      assertThat(Signals.trySendSignal(servers.get(1).toHandle(), "CONT")).isTrue();
      Pattern decisionLine = Pattern.compile("phase=decision_wait .* id=" + blocker.getId());
      assertThat(Polling.waitUntil(() -> decisionLine.matcher(readLog()).find(), TIMEOUT))
          .as(this::readLog)
          .isTrue();
      assertThat(readLog()).doesNotContain(SECRET, "\033");
      assertThat(
              Polling.waitUntil(
                  () -> database.listUndecidedTransactions(Duration.ZERO).transactions().isEmpty(),
                  TIMEOUT))
          .isTrue();
    }
  }

  @Test
  void appliesTheListenerRuleToTheHttpAddress() {
    String directoryFlag = "--data-directory=" + directory;
    Commands.runCommand("server", "--check", directoryFlag, "--http-listen=0.0.0.0:" + basePort)
        .assertError(ExitCode.USAGE_ERROR, "--http-listen", "--insecure");
    Commands.runCommand(
            "server", "--check", directoryFlag, "--http-listen=0.0.0.0:" + basePort, "--insecure")
        .assertSuccess();
  }

  private CommandResult runClient(String... arguments) {
    return Commands.runClient(getAddress(1), arguments);
  }

  private String getAddress(int nodeId) {
    return LoopbackPorts.HOST + ":" + (basePort + nodeId - 1);
  }

  private void startServer(int nodeId) throws IOException {
    servers.add(
        Commands.createCommand(
                "server",
                "--data-directory=" + directory.resolve("data" + nodeId),
                "--listen=" + getAddress(nodeId),
                "--initial-nodes=" + connectString,
                "--zone=a\\b",
                "--replicas=1",
                "--shards=2",
                "--loops=1",
                "--warmup-seconds=0",
                "--memory-mib=1024")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log" + nodeId).toFile())
            .start());
  }

  private String readLog() {
    try {
      return Files.readString(directory.resolve("log1"));
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }

  private static Key findKey(ClusterMap map, int nodeId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Key.of("key" + index))
        .filter(
            key ->
                Endpoints.getNodeId(map.findShard(key.getHashPosition()).replicas().getFirst())
                    == nodeId)
        .findFirst()
        .orElseThrow();
  }
}
