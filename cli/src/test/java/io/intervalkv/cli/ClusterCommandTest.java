package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts, kills and restarts real node processes. */
class ClusterCommandTest {
  private static final int WRITER_COUNT = 8;
  private static final int KEYS_PER_TRANSACTION = 4;

  private final LocalClusterSettings settings = LocalClusterSettings.createWithFreePorts(3, 4);

  @TempDir Path parentDirectory;
  private LocalCluster cluster;

  @BeforeEach
  void openCluster() {
    cluster = LocalCluster.open(parentDirectory.resolve("a cluster"), settings);
  }

  @AfterEach
  void killNodes() {
    cluster.getNodes().forEach(NodeProcess::kill);
  }

  @Test
  void keepsAcknowledgedCommitsAfterAllNodesAreKilled() throws Exception {
    assertThat(createCluster().assertSuccess()).isEqualTo(cluster.getConnectString() + "\n");
    for (Path directory :
        List.of(cluster.getDirectory(), cluster.getNodes().getFirst().getLogFile().getParent())) {
      assertThat(Files.getPosixFilePermissions(directory))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
    Map<String, CommitResult> results = commitUntilNodesAreKilled();

    assertThat(runClusterCommand("start").assertSuccess()).contains(cluster.getConnectString());
    verifyResults(results);

    runClusterCommand("stop").assertSuccess();
    assertThat(cluster.getNodes()).noneMatch(NodeProcess::isRunning);
    runClusterCommand("start", "--shards=5").assertError(ExitCode.USAGE_ERROR, "created with 4");
    runClient("get", "a", "--timeout=0.5").assertError(ExitCode.UNAVAILABLE, "no node answered");
    createCluster().assertSuccess();
    verifyResults(results);
  }

  @Test
  void refusesRequestsWithoutAMajority() {
    createCluster().assertSuccess();
    runClient("put", "key", "old").assertSuccess();
    List<NodeProcess> nodes = cluster.getNodes();
    ProcessHandle runningProcess = nodes.get(0).findProcess().orElseThrow();

    nodes.get(1).kill();
    assertThat(runClient("get", "key").assertSuccess()).isEqualTo("old");
    assertThat(runClient("status", "--json").getStdout()).contains("\"tolerated_failure_count\":0");

    nodes.get(2).pause();
    runClient("get", "key", "--timeout=3").assertError(ExitCode.UNAVAILABLE, "shard");
    CommandResult put = runClient("put", "key", "new", "--timeout=3");
    assertThat(put.exitCode())
        .as(put.stderr())
        .isIn(ExitCode.UNAVAILABLE, ExitCode.OUTCOME_UNKNOWN);
    assertThat(runClient("status").exitCode()).isEqualTo(ExitCode.UNAVAILABLE);

    nodes.get(2).resume();
    runClusterCommand("start").assertSuccess();
    assertThat(nodes.get(0).findProcess()).contains(runningProcess);
    boolean isCommitted =
        put.exitCode() == ExitCode.OUTCOME_UNKNOWN
            && runClient("outcome", put.getStdout().strip().replace("UNKNOWN id=", ""))
                .assertSuccess()
                .startsWith("COMMITTED");
    assertThat(runClient("get", "key").assertSuccess()).isEqualTo(isCommitted ? "new" : "old");
    runClient("put", "key", "newer").assertSuccess();
  }

  @Test
  void raisesLoopCountOfExistingCluster() throws Exception {
    runClusterCommand(
            "start", "--nodes=1", "--shards=2", "--loops=1", "--base-port=" + settings.basePort())
        .assertSuccess();
    runClient("put", "key", "value").assertSuccess();
    runClusterCommand("stop").assertSuccess();

    String connectString = runClusterCommand("start", "--loops=2").assertSuccess().strip();

    try (Database database = Database.connect(connectString)) {
      Conditions.waitUntil(
          Duration.ofMinutes(1),
          () ->
              database
                  .getClusterStatus()
                  .map()
                  .getShard(2)
                  .replicas()
                  .equals(List.of(Endpoints.createEndpoint(1, 1))));
    }
    assertThat(runClient("get", "key").assertSuccess()).isEqualTo("value");
    assertThat(
            cluster
                .getNodes()
                .getFirst()
                .findProcess()
                .orElseThrow()
                .info()
                .arguments()
                .orElseThrow())
        .contains("-XX:ParallelGCThreads=2");
    runClusterCommand("start", "--loops=1").assertError(ExitCode.USAGE_ERROR, "--loops is 1");
  }

  @ParameterizedTest
  @CsvSource({
    "2, 8, 12, 1, 227",
    "8, 16, 12, 2, 455",
    "16, 128, 15, 5, 3640",
    "64, 512, 12, 4, 4096"
  })
  void sizesThreeNodesForMachine(
      int coreCount,
      long memoryGibibytes,
      int shardCount,
      int expectedLoopCount,
      long expectedMebibytes) {
    LocalClusterSettings sized =
        LocalClusterSettings.createSettings(3, shardCount, settings.basePort())
            .withLoopPerLeader(coreCount);
    assertThat(sized.loopCount()).isEqualTo(expectedLoopCount);
    assertThat(sized.computeInitialHeapMebibytes(memoryGibibytes << 10))
        .isEqualTo(expectedMebibytes);
  }

  @Test
  void createsNothingIfAPortIsBusy() throws IOException {
    int port = settings.basePort() + 1;
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      createCluster().assertError(ExitCode.FAILURE, "127.0.0.1:" + port, "in use");
    }
    assertThat(cluster.getDirectory().resolve("node1")).doesNotExist();
    runClusterCommand("stop").assertError(ExitCode.USAGE_ERROR, "holds no cluster");
  }

  @Test
  void reportsANodesErrorAndDoesNotSignalTheProcessOfAStalePidFile() throws IOException {
    Path dataDirectory = cluster.getNodes().get(1).getDataDirectory();
    Files.createDirectories(dataDirectory.getParent());
    Files.writeString(dataDirectory, "this is not a directory");
    createCluster().assertError(ExitCode.FAILURE, "node2", dataDirectory.toString());
    assertThat(cluster.getNodes()).noneMatch(NodeProcess::isRunning);

    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(dataDirectory.resolveSibling("pid"), unrelatedProcess.pid() + "\n");
      runClusterCommand("stop").assertSuccess();
      assertThat(unrelatedProcess.isAlive()).isTrue();
    } finally {
      unrelatedProcess.destroy();
    }
  }

  /** Returns the result of each attempt, by the prefix of the keys that it wrote. */
  private Map<String, CommitResult> commitUntilNodesAreKilled() throws Exception {
    Map<String, CommitResult> results = new ConcurrentHashMap<>();
    CountDownLatch commitLatch = new CountDownLatch(500);
    AtomicBoolean isKilled = new AtomicBoolean();
    DatabaseOptions options = DatabaseOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));
    try (Database database = Database.connect(cluster.getConnectString(), options);
        ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
      List<Future<?>> writers = new ArrayList<>();
      for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
        String writerName = "writer" + writerIndex;
        writers.add(
            executor.submit(
                () -> {
                  for (int sequence = 0; !isKilled.get(); sequence++) {
                    String prefix = writerName + "/" + sequence;
                    CommitResult result = commitKeys(database, prefix);
                    results.put(prefix, result);
                    if (result instanceof CommitResult.Committed) {
                      commitLatch.countDown();
                    }
                  }
                }));
      }
      try {
        assertThat(commitLatch.await(2, TimeUnit.MINUTES)).isTrue();
        // All signals precede any wait, so that no node outlives the others.
        cluster.getNodes().stream()
            .map(node -> node.findProcess().orElseThrow())
            .toList()
            .forEach(ProcessHandle::destroyForcibly);
      } finally {
        isKilled.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    return results;
  }

  private static CommitResult commitKeys(Database database, String prefix) {
    Transaction transaction = database.beginTransaction();
    createKeys(prefix)
        .forEach(key -> transaction.put(key, prefix.getBytes(StandardCharsets.UTF_8)));
    return transaction.commit();
  }

  /** Checks that each attempt has all or none of its writes, as its outcome says. */
  private void verifyResults(Map<String, CommitResult> results) {
    try (Database database = Database.connect(cluster.getConnectString())) {
      results.replaceAll(
          (_, result) ->
              result instanceof CommitResult.Unknown unknown
                  ? database.getOutcome(unknown.id())
                  : result);
      results.forEach(
          (prefix, result) -> {
            List<VersionedValue> values =
                database.runTransaction(
                    transaction -> transaction.getAllVersioned(createKeys(prefix)));
            for (VersionedValue value : values) {
              if (result instanceof CommitResult.Committed committed) {
                assertThat(value.value())
                    .as(prefix)
                    .contains(prefix.getBytes(StandardCharsets.UTF_8));
                assertThat(value.writeVersion()).as(prefix).isEqualTo(committed.version());
              } else {
                assertThat(value.value()).as(prefix).isEmpty();
              }
            }
          });
    }
  }

  private static List<Key> createKeys(String prefix) {
    return IntStream.range(0, KEYS_PER_TRANSACTION)
        .mapToObj(index -> Key.of(prefix + "/" + index))
        .toList();
  }

  private CommandResult createCluster() {
    return runClusterCommand("start", "--shards=4", "--base-port=" + settings.basePort());
  }

  private CommandResult runClusterCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addFirst("cluster");
    allArguments.add("--directory=" + cluster.getDirectory());
    return runCommand(allArguments.toArray(String[]::new));
  }

  private CommandResult runClient(String... arguments) {
    return Commands.runClient(cluster.getConnectString(), arguments);
  }
}
