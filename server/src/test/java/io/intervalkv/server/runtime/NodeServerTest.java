package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeServerTest {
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
  void refusesDirectoryInUseAndBusyPort() {
    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), 1);
    verifyStartFails(config, cluster.getDirectory(1), "is in use by another node");
    verifyStartFails(
        config, directory.resolve("other"), "cannot listen on " + cluster.getAddress(1));
    verifyValue();
  }

  @Test
  void refusesContradictingSettingsAndKeepsStoredLoopCount() {
    cluster.stopNodes(1);
    ClusterSettings settings = cluster.getSettings();
    Path dataDirectory = cluster.getDirectory(1);
    ClusterSettings otherShardCount = new ClusterSettings(settings.initialNodes(), 9, 3);
    verifyStartFails(cluster.createConfig(1, otherShardCount, 2), dataDirectory, "shard count 9");
    verifyStartFails(
        cluster.createConfig(1, settings, 1), dataDirectory, "started with loop count 1");

    NodeConfig automaticConfig = cluster.createConfig(1, settings, NodeConfig.AUTOMATIC_LOOP_COUNT);
    try (NodeServer _ = NodeServer.start(automaticConfig, cluster.getAddress(1), dataDirectory)) {
      verifyValue();
    }
  }

  @Test
  void refusesUnknownFormatVersionAndIncompleteDirectory() throws IOException {
    cluster.stopNodes(1);
    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT);
    Path dataDirectory = cluster.getDirectory(1);
    Path recordFile = dataDirectory.resolve("node.meta");
    Files.delete(dataDirectory.resolve(NodeRecordFile.COPY_NAME));
    Path savedRecordFile = Files.move(recordFile, directory.resolve("saved-record"));
    verifyStartFails(config, dataDirectory, "no record of its cluster");

    int magic = new BinaryReader(Files.readAllBytes(savedRecordFile)).readInt();
    Files.write(recordFile, new FileFormat(magic, 99).encodeEnvelope(_ -> {}));
    verifyStartFails(config, dataDirectory, "format version 99");
    Files.write(recordFile, Files.readAllBytes(savedRecordFile));

    Path logDirectory = dataDirectory.resolve("loop-1", "log");
    Path savedLogDirectory = Files.move(logDirectory, directory.resolve("saved-log"));
    verifyStartFails(config, dataDirectory, "log is missing");
    Files.move(savedLogDirectory, logDirectory);

    cluster.startNodes(1);
    verifyValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsAndReportsFatalErrorFromLog(boolean areAllSegmentsDamaged) throws IOException {
    List<Path> segments = createUnflushedLog();
    assertThat(segments).hasSizeGreaterThan(2);
    Map<Path, byte[]> expectedContents = new HashMap<>();
    for (Path segment : segments) {
      byte[] bytes = Files.readAllBytes(segment);
      if (areAllSegmentsDamaged || segment.equals(segments.getFirst())) {
        Arrays.fill(bytes, (byte) 1);
        Files.write(segment, bytes);
      }
      expectedContents.put(segment, bytes);
    }

    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT);
    assertThatThrownBy(
            () -> NodeServer.start(config, cluster.getAddress(1), cluster.getDirectory(1)))
        .hasCauseInstanceOf(CorruptStorageException.class)
        .hasMessageContaining("replication factor 1");
    expectedContents.forEach((segment, bytes) -> assertThat(segment).hasBinaryContent(bytes));
  }

  /**
   * Replaces {@link #cluster} with a stopped one, and returns the segments of its first loop. Its
   * state has never been flushed, so its replicas need the first segment.
   */
  private List<Path> createUnflushedLog() throws IOException {
    cluster.close();
    cluster = TestCluster.createWithoutFlushes(directory.resolve("unflushed"));
    cluster.startNodes(1);
    try (TestClient client = cluster.connectClient()) {
      // The third segment is prepared only after the second one has received batches.
      for (int index = 0; listSegments().size() < 3; index++) {
        client.commitValues(Map.of(Key.of("key" + index), VALUE));
      }
    }
    cluster.stopNodes(1);
    assertThat(cluster.getDirectory(1).resolve("loop-0", "state"))
        .isDirectoryNotContaining("glob:**.sst");
    return listSegments();
  }

  private List<Path> listSegments() {
    Path logDirectory = cluster.getDirectory(1).resolve("loop-0", "log");
    return LocalDirectory.openDirectory(logDirectory).listFiles().stream()
        .filter(name -> name.startsWith("segment-"))
        .map(logDirectory::resolve)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsWhenItsDirectoryIsMovedOrReplaced(boolean isReplaced) throws IOException {
    cluster.stopNodes(1);
    NodeConfig config = cluster.createConfig(1, cluster.getSettings(), TestCluster.LOOP_COUNT);
    Path dataDirectory = cluster.getDirectory(1);
    try (NodeServer server = NodeServer.start(config, cluster.getAddress(1), dataDirectory)) {
      verifyValue();
      Files.move(dataDirectory, directory.resolve("moved"));
      if (isReplaced) {
        Files.createFile(Files.createDirectory(dataDirectory).resolve("lock"));
      }
      assertThat(server.awaitTermination().orElseThrow())
          .hasMessageContaining("was deleted, moved, unmounted or replaced");
    }
    assertThat(dataDirectory.resolve("loop-0")).doesNotExist();
  }

  private void verifyStartFails(NodeConfig config, Path dataDirectory, String expectedMessage) {
    assertThatThrownBy(() -> NodeServer.start(config, cluster.getAddress(1), dataDirectory))
        .isInstanceOf(NodeStartupException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void verifyValue() {
    try (TestClient client = cluster.connectClient()) {
      assertThat(client.readValue(KEY)).isEqualTo(VALUE);
    }
  }
}
