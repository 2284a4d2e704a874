package io.intervalkv.cli;

import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.CounterNames;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disk faults of real server processes, on real files. */
class DiskFaultProcessTest {
  private static final int SHARD_COUNT = 2;
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final DatabaseOptions LONG_TIMEOUT =
      DatabaseOptions.DEFAULT.withTimeout(WAIT_TIMEOUT).withConnectTimeout(WAIT_TIMEOUT);

  /** For calls that are expected to time out. A cold server can take longer to succeed. */
  private static final DatabaseOptions SHORT_TIMEOUT =
      LONG_TIMEOUT.withTimeout(Duration.ofSeconds(3));

  @TempDir private Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Key, byte[]> committedValues = new LinkedHashMap<>();

  @Test
  void withholdsVoteOfRestoredCopyUntilUpToDateNodeReturns() throws Exception {
    try (LocalCluster cluster = startCluster();
        Database database = Database.connect(cluster.getConnectString())) {
      NodeProcess faultyNode = cluster.getNodes().get(0);
      NodeProcess upToDateNode = cluster.getNodes().get(1);
      NodeProcess laggingNode = cluster.getNodes().get(2);
      commitValues(database, 100);
      laggingNode.kill();
      faultyNode.pause();
      Path backup = directory.resolve("backup");
      copyFiles(faultyNode.getDataDirectory(), backup);
      faultyNode.resume();
      commitValues(database, 100);

      faultyNode.kill();
      upToDateNode.kill();
      copyFiles(backup, faultyNode.getDataDirectory());
      faultyNode.start();
      laggingNode.start();
      waitForLogText(laggingNode, "waits for an unreachable member");
      try (Database reader = Database.connect(cluster.getConnectString(), SHORT_TIMEOUT)) {
        assertThatThrownBy(() -> verifyValues(reader))
            .isInstanceOf(DatabaseUnavailableException.class);
      }

      upToDateNode.start();
      waitForLogText(faultyNode, "is old");
      verifyRecoveredData(database, upToDateNode);
    }
  }

  @Test
  void servesAfterKillOfAllAndLossOfOneNodeWithTheCommandsThatStatusNames() throws Exception {
    try (LocalCluster cluster = startCluster();
        Database database = Database.connect(cluster.getConnectString(), LONG_TIMEOUT)) {
      commitValues(database, 100);
      cluster.getNodes().forEach(NodeProcess::kill);
      cluster.getNodes().subList(0, 2).forEach(NodeProcess::start);
      waitUntil(WAIT_TIMEOUT, () -> countUnconfirmedReplicas(database) == 2 * (SHARD_COUNT + 1));
      assertThat(
              HttpProbe.fetchPath(cluster.getNodes().getFirst().getAddress().port(), "/metrics")
                  .body())
          .contains("intervalkv_unconfirmed_replicas " + (SHARD_COUNT + 1));

      String addresses = cluster.getConnectString();
      assertThat(Commands.runCommand("status", "--connect=" + addresses, "--timeout=2").getStdout())
          .contains(
              "no leader in",
              "'intervalkv node confirm-disk 1'",
              "'intervalkv node confirm-disk 2'");
      for (String nodeId : List.of("1", "2")) {
        assertThat(
                Commands.runCommand("node", "confirm-disk", nodeId, "--connect=" + addresses)
                    .assertSuccess())
            .contains("votes again");
      }
      verifyValues(database);
      commitValues(database, 100);
    }
  }

  @Test
  void refusesConfirmationOfDamagedLogTailAndReportsAnAcceptedLoss() throws Exception {
    try (LocalCluster cluster = startCluster();
        Database database = Database.connect(cluster.getConnectString(), LONG_TIMEOUT)) {
      NodeProcess faultyNode = cluster.getNodes().get(0);
      NodeProcess upToDateNode = cluster.getNodes().get(1);
      NodeProcess laggingNode = cluster.getNodes().get(2);
      String addresses = cluster.getConnectString();
      commitValues(database, 100);
      waitUntilChecked(database);
      laggingNode.kill();
      commitValues(database, 100);
      Path logDirectory = faultyNode.getDataDirectory().resolve("loop-0/log");
      faultyNode.pause();
      byte[] endRecord = Files.readAllBytes(logDirectory.resolve("end"));
      faultyNode.resume();
      Commands.runClient(addresses, "put", "truck", "first-lost-value").assertSuccess();
      commitValues(database, 100);
      faultyNode.kill();
      upToDateNode.kill();
      // A power loss reverts the end record, which is not synced.
      Files.write(logDirectory.resolve("end"), endRecord);
      eraseFromText(logDirectory.resolve("segment-0000000000000001.log"), "first-lost-value");

      faultyNode.start();
      laggingNode.start();
      waitUntil(WAIT_TIMEOUT, () -> countUnconfirmedReplicas(database) == 2 * (SHARD_COUNT + 1));
      assertThat(Commands.runClient(addresses, "status", "--timeout=2").getStdout())
          .contains("confirm-disk 1 --accept-data-loss'", "confirm-disk 3'");
      Commands.runClient(addresses, "node", "confirm-disk", "3").assertSuccess();
      Commands.runClient(addresses, "node", "confirm-disk", "1")
          .assertError(ExitCode.FAILURE, "may have lost commits");
      assertThat(countUnconfirmedReplicas(database)).isEqualTo(SHARD_COUNT + 1);

      assertThat(
              Commands.runClient(addresses, "node", "confirm-disk", "1", "--accept-data-loss")
                  .assertSuccess())
          .contains("votes again", "may have lost commits");
      commitValues(database, 100);
      upToDateNode.start();
      waitForLogText(faultyNode, "Acknowledged commits may be lost");
      waitUntil(WAIT_TIMEOUT, () -> database.getClusterStatus().isHealthy());
      assertThat(Commands.runClient(addresses, "status").getStdout())
          .contains(": degraded")
          .containsPattern("problem: node 1 .* had its disk confirmed");
    }
  }

  @Test
  void repairsNodeWithCorruptLogAndWithCorruptStateStore() throws Exception {
    try (LocalCluster cluster = startCluster();
        Database database = Database.connect(cluster.getConnectString())) {
      NodeProcess faultyNode = cluster.getNodes().get(0);
      for (String prefix : List.of("segment-", "MANIFEST-")) {
        commitValues(database, 100);
        faultyNode.kill();
        Path file;
        try (Stream<Path> files = Files.walk(faultyNode.getDataDirectory().resolve("loop-0"))) {
          file =
              files
                  .filter(path -> path.toFile().getName().startsWith(prefix))
                  .sorted()
                  .findFirst()
                  .orElseThrow();
        }
        byte[] bytes = Files.readAllBytes(file);
        // The log would correct a single bit. Its first batch starts at offset 4096.
        bytes[prefix.equals("segment-") ? 4096 + 28 : 60] ^= 3;
        Files.write(file, bytes);

        faultyNode.start();
        waitForLogText(faultyNode, file.getFileName() + " is corrupt");
        waitUntilChecked(database);
      }
      verifyRecoveredData(database, cluster.getNodes().get(1));
    }
  }

  /** The server runs in its own mount namespace, on a file system that ends with the process. */
  @Test
  void reportsFullDiskAndResumesWhenSpaceReturns() throws Exception {
    String mountCommand = "mount -t tmpfs -o size=96m tmpfs \"$0\"";
    Path mountPoint = Files.createDirectory(directory.resolve("disk"));
    assumeThat(
            Commands.runProcess(
                    new ProcessBuilder(
                        "sh",
                        "-c",
                        "unshare -Urm sh -c '" + mountCommand + "' \"$0\"",
                        mountPoint.toString()))
                .exitCode())
        .as("unprivileged mount namespaces are available")
        .isZero();
    String address =
        "127.0.0.1:" + LocalClusterSettings.createWithFreePorts(1, SHARD_COUNT).basePort();
    ProcessBuilder builder =
        Commands.createCommand(
            "server",
            "--warmup-seconds=0",
            "--data-directory=" + mountPoint,
            "--listen=" + address,
            "--loops=1",
            "--shards=" + SHARD_COUNT,
            "--parent-pid=" + ProcessHandle.current().pid());
    builder
        .command()
        .addAll(
            0,
            List.of(
                "unshare",
                "-Urm",
                "sh",
                "-c",
                mountCommand + " && exec \"$@\"",
                mountPoint.toString()));
    Path logFile = directory.resolve("server.log");
    Process server = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    Commands.runClient(address, "init").assertSuccess();
    try (Database database = Database.connect(address, SHORT_TIMEOUT)) {
      try (Database firstDatabase = Database.connect(address, LONG_TIMEOUT)) {
        commitValues(firstDatabase, 100);
      }
      commitValues(database, 100);
      Path paddingFile = Path.of("/proc/" + server.pid() + "/root" + mountPoint, "padding");
      assertThatThrownBy(() -> fillDisk(paddingFile)).isInstanceOf(IOException.class);

      assertThatThrownBy(() -> commitValues(database, 100_000))
          .isInstanceOf(DatabaseException.class);
      assertThatThrownBy(() -> verifyValues(database)).hasMessageContaining("is full");
      Commands.runCommand("status", "--connect=" + address, "--timeout=2")
          .assertError(ExitCode.UNAVAILABLE, "is full");
      assertThat(logFile).content().contains("No space left on device", "is full");

      Files.delete(paddingFile);
      try (Database newDatabase =
          Database.connect(address, DatabaseOptions.DEFAULT.withConnectTimeout(WAIT_TIMEOUT))) {
        commitValues(newDatabase, 100_000);
        verifyValues(newDatabase);
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static LocalCluster startCluster() {
    return LocalCluster.startTemporary(
        LocalClusterSettings.createWithFreePorts(3, SHARD_COUNT).withLoopCount(1));
  }

  private static void fillDisk(Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int mebibytes = 0; mebibytes < 128; mebibytes++) {
        output.write(new byte[1 << 20]);
      }
    }
  }

  /** Zeroes {@code file} from the first occurrence of {@code text} to its end. */
  private static void eraseFromText(Path file, String text) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text);
    Arrays.fill(bytes, offset, bytes.length, (byte) 0);
    Files.write(file, bytes);
  }

  /** Overwrites existing files in place, so that they keep their inodes. */
  private static void copyFiles(Path source, Path target) {
    Commands.runProcess(new ProcessBuilder("cp", "-aT", source.toString(), target.toString()))
        .assertSuccess();
  }

  private void commitValues(Database database, int valueBytes) {
    for (int count = 0; count < 10; count++) {
      Key key = Key.of("key-" + random.nextLong());
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      database.runTransaction(
          transaction -> {
            transaction.put(key, value);
            return true;
          });
      committedValues.put(key, value);
    }
  }

  private void verifyValues(Database database) {
    committedValues.forEach(
        (key, value) -> assertThat(database.beginTransaction().get(key)).contains(value));
  }

  /** Without {@code otherNode}, each majority includes the recovered node. */
  private void verifyRecoveredData(Database database, NodeProcess otherNode) throws Exception {
    waitUntilChecked(database);
    otherNode.kill();
    commitValues(database, 100);
    verifyValues(database);
  }

  private static void waitUntilChecked(Database database) throws Exception {
    waitUntil(
        WAIT_TIMEOUT,
        () ->
            database.getClusterStatus().nodes().stream()
                .map(ClusterStatus.NodeReport::status)
                .allMatch(
                    status ->
                        status != null
                            && Long.valueOf(0)
                                .equals(status.counters().get(CounterNames.UNCHECKED_REPLICAS))));
  }

  private static long countUnconfirmedReplicas(Database database) {
    return database.getClusterStatus().nodes().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .mapToLong(status -> status.counters().getOrDefault(CounterNames.UNCONFIRMED_REPLICAS, 0L))
        .sum();
  }

  private static void waitForLogText(NodeProcess node, String text) throws Exception {
    waitUntil(WAIT_TIMEOUT, () -> Files.readString(node.getLogFile()).contains(text));
  }
}
