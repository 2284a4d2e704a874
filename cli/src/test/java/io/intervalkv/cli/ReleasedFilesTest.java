package io.intervalkv.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.backup.Export;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeRemovedException;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.storage.file.AtomicFile;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import io.intervalkv.storage.file.local.LocalDirectory;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;
import java.io.Reader;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens what earlier releases have stored. The README beside each archive describes it. */
@ParameterizedClass
@CsvSource({
  "release-0.1.0,8290,0",
  "state-format-4,2290,1",
  "node-format-3,2290,1",
  "node-format-4,2290,1",
  "release-678d0f45,14290,1",
  "release-a048fa77,2390,1"
})
class ReleasedFilesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> PHASES = List.of("flushed", "logged");
  private static final int UNDECIDED_ROW_COUNT = 12;
  private static final int NODE_RECORD_MAGIC = 0x494B564E;

  @Parameter(0)
  String fixtureName;

  @Parameter(1)
  int port;

  @Parameter(2)
  int queueRowCount;

  @TempDir Path directory;

  private final List<NodeServer> servers = new ArrayList<>();

  @BeforeEach
  void extractArchive() {
    String archive = "src/test/resources/" + fixtureName + "/files.tar.gz";
    Commands.runProcess(new ProcessBuilder("tar", "-xmzf", archive, "-C", directory.toString()))
        .assertSuccess();
  }

  @AfterEach
  void stopNodes() {
    servers.forEach(NodeServer::close);
    assertThat(servers).allSatisfy(server -> assertThat(server.awaitTermination()).isEmpty());
    servers.clear();
  }

  @Test
  void opensDataDirectoriesAndThenItsOwnAdditionsWithMoreLoops() throws Exception {
    for (int startCount = 0; startCount < 3; startCount++) {
      int loopCount = 1 + startCount;
      for (int nodeId = 2; nodeId <= 4; nodeId++) {
        servers.add(startNode(nodeId, loopCount));
      }
      try (Database database =
          Database.connect(
              new ConnectString(listInitialNodes()).toString(),
              DatabaseOptions.DEFAULT.withConnectTimeout(TIMEOUT))) {
        Conditions.waitUntil(TIMEOUT, () -> countUsedLoops(database) == 3L * loopCount);
        Conditions.waitUntil(TIMEOUT, () -> database.getClusterStatus().isHealthy());
        assertThat(database.getClusterMap().getNodes())
            .extracting(NodeInfo::nodeId)
            .containsExactly(2, 3, 4);
        verifyIdempotencyRows(database);
        verifyRows(database);
        verifyOutcomes(database);
        if (startCount == 0) {
          verifyExport(database, UNDECIDED_ROW_COUNT);
        }
        assertThat(incrementCounter(database)).isEqualTo(startCount);
        if (startCount == 2 && fixtureName.equals("release-a048fa77")) {
          verifyDefiniteRefusalOfAnExpiry();
        }
      }
      stopNodes();
    }
  }

  private void verifyDefiniteRefusalOfAnExpiry() throws Exception {
    var error = GatewayCalls.commitExpiringRow(new ConnectString(listInitialNodes())).getError();
    assertThat(error.getMessage()).contains("upgrade finalize");
    assertThat(error.getCode()).isEqualTo(Code.FAILED);
  }

  /** All earlier builds read the node record first, and accept at most its versions 2 to 4. */
  @Test
  void makesEarlierReleasesRefuseTheDirectoryBeforeItWritesItsLog() throws Exception {
    StorageDirectory nodeDirectory = LocalDirectory.openDirectory(directory.resolve("node2"));
    Path logManifest = directory.resolve("node2/loop-0/log/manifest");
    // Recovery replaces the manifest first, possibly with equal content.
    FileTime oldTime = FileTime.fromMillis(0);
    Files.setLastModifiedTime(logManifest, oldTime);

    servers.add(startNode(2, 1));
    Conditions.waitUntil(TIMEOUT, () -> !Files.getLastModifiedTime(logManifest).equals(oldTime));

    for (String name : List.of(NodeRecordFile.FILE_NAME, NodeRecordFile.COPY_NAME)) {
      AtomicFile file =
          new AtomicFile(nodeDirectory, name, new FileFormat(NODE_RECORD_MAGIC, 2, 4));
      assertThatThrownBy(() -> file.readContent(reader -> reader), name)
          .isInstanceOf(UnknownFormatVersionException.class);
    }
  }

  @Test
  void refusesDataDirectoryOfRemovedNode() {
    assertThatThrownBy(() -> startNode(1, 1)).isInstanceOf(NodeRemovedException.class);
  }

  @Test
  void restoresBackup() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        Database database = cluster.connect()) {
      Commands.runClient(
              cluster.getConnectString(), "restore", directory.resolve("backup").toString())
          .assertTransferSuccess();
      verifyIdempotencyRows(database);
      verifyRows(database);
      verifyExport(database, 0);
    }
  }

  @Test
  void importsExportWithCertificates() throws IOException {
    List<Integer> ports = List.of(PortAllocator.allocateRange(1));
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(ports, 2, directory, directory.resolve("tls/node"));
        Database database = cluster.connect()) {
      Commands.runClient(
              cluster.getConnectString(),
              "import",
              directory.resolve("export.jsonl").toString(),
              "--tls-directory=" + directory.resolve("tls/client"))
          .assertTransferSuccess();
      Commands.runClient(
              cluster.getConnectString(),
              "undecided",
              "--tls-directory=" + directory.resolve("tls/administrator"))
          .assertSuccess();
      verifyRows(database);
    }
  }

  private static long countUsedLoops(Database database) {
    return database.getClusterStatus().map().getDataShards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .distinct()
        .count();
  }

  private void verifyRows(Database database) {
    ReadView view = database.beginSnapshotTransaction();
    for (String phase : PHASES) {
      verifyValues(view, phase, 40);
      assertThat(view.scan(ScanQuery.of(Key.of(phase + "/sorted"))).rows())
          .map(row -> new String(row.value().orElseThrow(), UTF_8))
          .isEqualTo(IntStream.range(0, 40).mapToObj(index -> "row" + index).toList());
      assertThat(view.get(Key.of(phase + "/large")))
          .hasValue("0123456789".repeat(60_000).getBytes(UTF_8));
      assertThat(view.get(Key.of("other", phase.getBytes(UTF_8), new byte[] {0, -1})))
          .hasValue(new byte[] {-1, 0});
      assertThat(view.get(Key.of(phase + "/deleted"))).isEmpty();
      assertThat(view.getCounter(Key.of(phase + "/counter"))).hasValue(90);
    }
    assertThat(view.get(Key.of("filler"))).isEmpty();
    assertThat(view.scan(ScanQuery.of(Key.of("queue"))).rows()).hasSize(queueRowCount);
  }

  /** Requires the rows that the earlier release has exported, and no further one. */
  private void verifyExport(Database database, int laterRowCount) throws Exception {
    Path file = directory.resolve("new-export.jsonl");
    Export.exportRows(
        database,
        file,
        List.of(),
        TIMEOUT,
        new TransferSettings(4, null, null, false, TIMEOUT, _ -> {}));
    List<String> expectedLines = Files.readAllLines(directory.resolve("export.jsonl"));
    assertThat(Files.readAllLines(file))
        .containsAll(expectedLines)
        .hasSize(expectedLines.size() + laterRowCount);
  }

  private static void verifyValues(ReadView view, String phase, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      assertThat(view.get(Key.of(phase + "/value" + index)))
          .hasValue(("new" + index).getBytes(UTF_8));
    }
  }

  private void verifyIdempotencyRows(Database database) {
    for (String phase : PHASES) {
      IdempotencyKey key =
          new IdempotencyKey("booking", phase + "/order", "request".getBytes(UTF_8));
      String result =
          database.runTransaction(
              TransactionOptions.DEFAULT.withIdempotencyKey(
                  fixtureName.equals("release-0.1.0") ? key.withUnscopedName() : key),
              ResultCodec.STRING,
              _ -> "the result of a second run");
      assertThat(result).isEqualTo(phase + " result");
    }
  }

  private void verifyOutcomes(Database database) throws IOException {
    verifyValues(database.beginSnapshotTransaction(), "undecided", UNDECIDED_ROW_COUNT);
    Properties ids = new Properties();
    try (Reader reader = Files.newBufferedReader(directory.resolve("ids.properties"))) {
      ids.load(reader);
    }
    Map.of(
            "flushed.committed", CommitResult.Status.COMMITTED,
            "flushed.aborted", CommitResult.Status.ABORTED,
            "logged.committed", CommitResult.Status.COMMITTED,
            "logged.aborted", CommitResult.Status.ABORTED,
            "undecided.committed", CommitResult.Status.COMMITTED)
        .forEach(
            (name, expectedStatus) ->
                assertThat(
                        database.getOutcome(TransactionId.parse(ids.getProperty(name))).getStatus())
                    .as(name)
                    .isEqualTo(expectedStatus));
  }

  /** Returns the previous value. */
  private static long incrementCounter(Database database) {
    Key key = Key.of("start count");
    return database.runTransaction(
        transaction -> {
          long value = transaction.getCounter(key).orElse(0);
          transaction.putCounter(key, value + 1);
          return value;
        });
  }

  private List<NodeAddress> listInitialNodes() {
    return List.of(getAddress(1), getAddress(2), getAddress(3));
  }

  private NodeAddress getAddress(int nodeId) {
    return new NodeAddress("node" + nodeId + ".loopback.test", port);
  }

  /** Uses the node's original flags, apart from the loop count, which was 1. */
  private NodeServer startNode(int nodeId, int loopCount) throws ReflectiveOperationException {
    NodeConfig config =
        new NodeConfig(
            getAddress(nodeId),
            "zone" + (nodeId == 4 ? 1 : nodeId),
            nodeId == 4
                ? new ClusterSource.Join(listInitialNodes())
                : new ClusterSettings(listInitialNodes(), 3, 3),
            loopCount,
            64 << 20,
            createTuningWithoutExpiry());
    return NodeServer.start(config, getAddress(nodeId), directory.resolve("node" + nodeId));
  }

  /** The stored outcomes and idempotency rows are older than their default retention. */
  private static NodeTuning createTuningWithoutExpiry() throws ReflectiveOperationException {
    Duration retention = Duration.ofDays(100 * 365);
    ShardSettings shard =
        replaceComponents(
            ShardSettings.DEFAULT,
            Map.of(
                "outcomeRetention", retention,
                "resolvedOutcomeRetention", retention,
                "idempotencyRetention", retention));
    return replaceComponents(NodeTuning.DEFAULT, Map.of("shard", shard));
  }

  @SuppressWarnings("unchecked") // The constructor belongs to the class of the original.
  private static <T extends Record> T replaceComponents(T original, Map<String, Object> values)
      throws ReflectiveOperationException {
    RecordComponent[] components = original.getClass().getRecordComponents();
    assertThat(components).extracting(RecordComponent::getName).containsAll(values.keySet());
    Class<?>[] types = new Class<?>[components.length];
    Object[] arguments = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      types[index] = component.getType();
      arguments[index] =
          values.getOrDefault(component.getName(), component.getAccessor().invoke(original));
    }
    return (T) original.getClass().getConstructor(types).newInstance(arguments);
  }
}
