package io.intervalkv.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Starts a node without other replicas on a state directory that it must not use. */
class StateDirectoryTest {
  private static final Key KEY = Key.of("key");
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir private Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startNode() throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.startNodes(1);
    try (TestClient client = cluster.connectClient()) {
      client.commitValues(Map.of(KEY, VALUE));
    }
  }

  @AfterEach
  void stopNode() {
    cluster.close();
  }

  @Test
  void refusesLeftoverStateWithoutARecordOrALog() throws IOException {
    flushAndStopNode(cluster);
    Path dataDirectory = directory.resolve("new");
    Files.move(
        findFlushedState(cluster),
        Files.createDirectories(dataDirectory.resolve("loop-1")).resolve("state"));

    verifyStartFails(
        cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT),
        dataDirectory,
        "it has data in loop-1, but no record of its cluster");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesTheStateOfAnotherCluster() throws IOException {
    cluster.stopNodes(1);
    try (TestCluster otherCluster = new TestCluster(directory.resolve("other"), 1)) {
      otherCluster.startNodes(1);
      flushAndStopNode(otherCluster);
      Path otherState = findFlushedState(otherCluster);
      Path state =
          cluster.getDirectory(1).resolve(otherCluster.getDirectory(1).relativize(otherState));
      LocalDirectory.deleteTree(state);
      Files.move(otherState, state);
    }

    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT);
    try (NodeServer server =
        NodeServer.start(config, cluster.getAddress(1), cluster.getDirectory(1))) {
      assertThat(server.awaitTermination().orElseThrow())
          .isInstanceOf(NodeStartupException.class)
          .hasMessageContaining("belongs to cluster");
    }
  }

  @Test
  void keepsItsTablesIfTheManifestHasLostTheLastFlush() throws IOException, RocksDBException {
    flushAndStopNode(cluster);
    Path state = findFlushedState(cluster);
    Path manifest = state.resolve(Files.readString(state.resolve("CURRENT")).strip());
    byte[] content = Files.readAllBytes(manifest);
    // The record of each table names its checksum function.
    int firstTableOffset = new String(content, ISO_8859_1).indexOf("FileChecksum");
    deleteTrashFiles(state);

    Files.write(manifest, Arrays.copyOf(content, firstTableOffset));
    verifyTruncationIsRefused(manifest, "shard");
    Files.write(manifest, Arrays.copyOf(content, content.length / 2));
    // A background compaction may have replaced the tables of the first half.
    verifyTruncationIsRefused(
        manifest, hasAllReferencedFiles(state) ? "shard" : "it references deleted files");

    Files.write(manifest, content);
    cluster.startNodes(1);
    try (TestClient client = cluster.connectClient()) {
      assertThat(client.readValue(KEY)).isEqualTo(VALUE);
    }
  }

  private void verifyTruncationIsRefused(Path manifest, String expectedReason) {
    Path state = findFlushedState(cluster);
    List<String> fileNames = LocalDirectory.openDirectory(state).listFiles();

    verifyStartFails(
            cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT),
            cluster.getDirectory(1),
            manifest.getFileName() + " is corrupt")
        .hasMessageContaining("it has lost records: " + expectedReason);

    assertThat(LocalDirectory.openDirectory(state).listFiles()).isEqualTo(fileNames);
  }

  /** Finishes the deletion of compacted files, which the stop may have interrupted. */
  private static void deleteTrashFiles(Path state) throws IOException {
    for (String name : LocalDirectory.openDirectory(state).listFiles()) {
      if (name.endsWith(".trash")) {
        Files.delete(state.resolve(name));
      }
    }
  }

  /** Returns whether each table and blob file that RocksDB finds in the manifest exists. */
  private static boolean hasAllReferencedFiles(Path state) throws RocksDBException {
    try (Options options = new Options().setParanoidChecks(false);
        DBOptions databaseOptions = new DBOptions(options);
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions(options);
        RocksDB database =
            RocksDB.openReadOnly(
                databaseOptions,
                state.toString(),
                RocksDB.listColumnFamilies(options, state.toString()).stream()
                    .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                    .toList(),
                new ArrayList<>())) {
      return database.getLiveFiles(/* flushMemtable= */ false).files.stream()
          .filter(name -> name.endsWith(".sst") || name.endsWith(".blob"))
          .allMatch(name -> Files.exists(Path.of(state.toString(), name)));
    }
  }

  /** Writes until one loop has recorded a flush. The second one starts after that. */
  private static void flushAndStopNode(TestCluster runningCluster) {
    try (TestClient client = runningCluster.connectClient()) {
      while (countBlobFiles(findFlushedState(runningCluster)) < 2) {
        client.commitValues(Map.of(Key.of("filler"), new byte[100_000]));
      }
    }
    runningCluster.stopNodes(1);
  }

  private static Path findFlushedState(TestCluster owner) {
    return IntStream.range(0, TestCluster.LOOP_COUNT)
        .mapToObj(loopIndex -> owner.getDirectory(1).resolve("loop-" + loopIndex, "state"))
        .max(Comparator.comparingLong(StateDirectoryTest::countBlobFiles))
        .orElseThrow();
  }

  private static long countBlobFiles(Path state) {
    return LocalDirectory.openDirectory(state).listFiles().stream()
        .filter(name -> name.endsWith(".blob"))
        .count();
  }

  private AbstractThrowableAssert<?, ?> verifyStartFails(
      NodeConfig config, Path dataDirectory, String expectedMessage) {
    return assertThatThrownBy(
            () -> NodeServer.start(config, cluster.getAddress(1), dataDirectory).close())
        .isInstanceOf(NodeStartupException.class)
        .hasMessageContaining(expectedMessage);
  }
}
