package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ThreeNodeClusterTest {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  @TempDir private Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Key, byte[]> committedValues = new LinkedHashMap<>();
  private TestCluster cluster;
  private TestClient client;

  @BeforeEach
  void startCluster() throws IOException {
    startCluster(new TestCluster(directory, 3));
  }

  private void startCluster(TestCluster newCluster) {
    cluster = newCluster;
    committedValues.clear();
    cluster.startNodes(1, 2, 3);
    client = cluster.connectClient();
    commitTransactions(5, 100);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void keepsCommitsAcrossFailoverAndFullRestart() throws InterruptedException {
    cluster.stopNodes(1);
    commitTransactions(5, 100);
    cluster.stopNodes(2, 3);
    cluster.startNodes(1, 2, 3);

    verifyValues();
    waitUntil(this::hasPreferredLeaders);
    NodeStatus status = client.getStatus(1);
    assertThat(status.replicas()).extracting(ReplicaStatus::shardId).containsExactly(0, 1, 2, 3, 4);
    for (String name :
        List.of(
            CounterNames.CPU_MICROS,
            CounterNames.PACKETS_SENT,
            CounterNames.BYTES_SENT,
            CounterNames.LOG_SYNCS,
            CounterNames.ELECTIONS_WON)) {
      assertThat(status.counters().get(name)).as(name).isPositive();
    }
  }

  @Test
  void catchesUpBySnapshotAndServesFromIt() throws IOException, InterruptedException {
    cluster.stopNodes(3);
    commitTransactions(15, 16 << 10);
    // These segments hold the first entries that node 3 lacks. Later ones cause their truncation.
    List<Path> segments = new ArrayList<>(listLogSegments(cluster.getDirectory(1)));
    segments.addAll(listLogSegments(cluster.getDirectory(2)));
    commitTransactions(45, 16 << 10);
    waitUntil(
        () -> {
          commitTransactions(1, 16 << 10);
          return segments.stream().noneMatch(Files::exists);
        });
    cluster.startNodes(3);

    waitUntil(this::hasPreferredLeaders);
    assertThat(client.getStatus(3).counters().get("snapshots_installed")).isPositive();
    verifyValues();
    cluster.stopNodes(1);
    // Node 2 is the witness of this clean stop, so the restart needs no confirmation.
    cluster.stopNodes(3);
    assertThat(OutageMarker.isPresent(cluster.getDirectory(1))).isFalse();
    assertThat(OutageMarker.isPresent(cluster.getDirectory(3))).isTrue();
    cluster.startNodes(3);
    verifyValues();
    waitUntil(() -> !OutageMarker.isPresent(cluster.getDirectory(3)));
  }

  @Test
  void wipedNodeDoesNotVoteUntilItHasCaughtUp() throws IOException, InterruptedException {
    cluster.stopNodes(1, 2);
    Files.move(cluster.getDirectory(1), directory.resolve("lost"));
    cluster.startNodes(1);
    waitUntil(() -> getRoles(1).size() == TestCluster.SHARD_COUNT + 1);
    // The recovery mode must survive a restart.
    cluster.stopNodes(1);
    cluster.startNodes(1);

    Key key = committedValues.keySet().iterator().next();
    assertThatThrownBy(() -> client.readValue(key, Duration.ofMillis(1500)))
        .hasMessageContaining("timeout");
    assertThat(getRoles(1)).containsOnly(ReplicaStatus.Role.RECOVERING);

    cluster.startNodes(2);
    StorageDirectory nodeDirectory = LocalDirectory.openDirectory(cluster.getDirectory(1));
    waitUntil(
        () ->
            NodeRecordFile.readRecord(nodeDirectory).orElseThrow().recoveringShardIds().isEmpty());
    cluster.stopNodes(1, 3);
    cluster.startNodes(1);
    confirmDisk(1);
    verifyValues();
  }

  @Test
  void keepsOneCopyOfDamagedFilesAndFinishesInterruptedMove()
      throws IOException, InterruptedException {
    Path dataDirectory = cluster.getDirectory(1);
    for (String marker : List.of("first", "second")) {
      cluster.stopNodes(1);
      Files.createFile(dataDirectory.resolve("loop-0").resolve(marker));
      Path staging = Files.createDirectory(dataDirectory.resolve("damaged.tmp"));
      Files.move(dataDirectory.resolve("loop-0"), staging.resolve("loop-0"));
      cluster.startNodes(1);
      waitUntil(
          () ->
              Long.valueOf(0)
                      .equals(client.getStatus(1).counters().get(CounterNames.UNCHECKED_REPLICAS))
                  && getRoles(1).size() == TestCluster.SHARD_COUNT + 1);
      assertThat(dataDirectory.resolve("damaged/loop-0").resolve(marker)).exists();
    }
    assertThat(dataDirectory.resolve("damaged/loop-0/first")).doesNotExist();

    // Without peers, the second rebuild interrupts the first, whose files it must not replace.
    cluster.stopNodes(1, 2, 3);
    Files.createFile(dataDirectory.resolve("loop-0/third"));
    for (int attempt = 0; attempt < 2; attempt++) {
      Files.createDirectory(dataDirectory.resolve("damaged.tmp"));
      cluster.startNodes(1);
      cluster.stopNodes(1);
    }
    assertThat(dataDirectory.resolve("damaged/loop-0/third")).exists();
    cluster.startNodes(1, 2, 3);
    verifyValues();
  }

  @Test
  void leaderThatReadsCorruptLogEntrySendsSnapshotInstead()
      throws IOException, InterruptedException {
    // With one retained segment, node 1 may truncate the entry, and send a snapshot instead.
    stopCluster();
    startCluster(
        new TestCluster(
            Files.createDirectory(directory.resolve("longer-log")),
            3,
            /* retainedSegmentCount= */ 2));
    cluster.stopNodes(3);
    // The entry exceeds the memory for applied entries, so a leader reads it from its log.
    byte[] value = new byte[80 << 10];
    Arrays.fill(value, (byte) '#');
    Map<Key, byte[]> values = Map.of(Key.of("large"), value);
    client.commitValues(values);
    committedValues.putAll(values);
    verifyValues();
    for (int nodeId : List.of(1, 2)) {
      assertThat(corruptLogFiles(cluster.getDirectory(nodeId), "#".repeat(1000))).isPositive();
    }
    cluster.startNodes(3);

    waitUntil(() -> getCounter(3, "snapshots_installed") > 0);
    waitUntil(
        () ->
            getCounter(1, CounterNames.DAMAGED_STORES) + getCounter(2, CounterNames.DAMAGED_STORES)
                == 0);
    verifyValues();
    waitUntil(this::hasPreferredLeaders);
    cluster.stopNodes(2);
    verifyValues();
  }

  /** Values of 100 bytes are in table files, and those of 16 KiB in blob files. */
  @ParameterizedTest
  @CsvSource({"sst, 100", "blob, 16384"})
  void replacesDatabaseOfRunningNodeThatReadsDamagedStateFile(String extension, int valueBytes)
      throws Exception {
    commitTransactions(5, valueBytes);
    // The restart empties the caches, and the large values cause a flush of each store before it.
    while (listStateFiles(extension).size() < 2 * TestCluster.LOOP_COUNT) {
      commitTransactions(5, 16 << 10);
    }
    cluster.stopNodes(1);
    cluster.startNodes(1);
    waitUntil(this::hasPreferredLeaders);
    assertThat(getCounter(1, CounterNames.STATE_REWRITES)).isZero();
    for (Path file : listStateFiles(extension)) {
      Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    }

    verifyValues();
    // The damaged databases are deleted once all replicas are complete.
    waitUntil(
        () ->
            IntStream.range(0, TestCluster.LOOP_COUNT)
                .allMatch(
                    index ->
                        Files.notExists(
                            cluster.getDirectory(1).resolve("loop-" + index, "state"))));
    assertThat(getCounter(1, CounterNames.STATE_REWRITES)).isEqualTo(TestCluster.LOOP_COUNT);
    waitUntil(this::hasPreferredLeaders);
    cluster.stopNodes(2);
    verifyValues();
  }

  @ParameterizedTest
  @ValueSource(strings = {"loop-0/log", "loop-0/state", "loop-1", "node.meta", "node.loop-0.meta"})
  void recoversFromMissingFilesWithoutDiscardingTheOthers(String name) throws Exception {
    commitTransactions(30, 16 << 10);
    cluster.stopNodes(1);
    LocalDirectory.deleteTree(cluster.getDirectory(1).resolve(name));
    cluster.startNodes(1);

    waitUntil(this::hasPreferredLeaders);
    waitUntil(() -> getRoles(1).stream().allMatch(ReplicaStatus.Role::isHealthy));
    assertThat(cluster.getDirectory(1).resolve(name)).exists();
    assertThat(cluster.getDirectory(1).resolve("damaged")).doesNotExist();
    cluster.stopNodes(2);
    verifyValues();
  }

  private long getCounter(int nodeId, String name) {
    return client.getStatus(nodeId).counters().getOrDefault(name, 0L);
  }

  private List<Path> listStateFiles(String extension) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < TestCluster.LOOP_COUNT; loopIndex++) {
      try (DirectoryStream<Path> stateFiles =
          Files.newDirectoryStream(
              cluster.getDirectory(1).resolve("loop-" + loopIndex, "state"), "*." + extension)) {
        stateFiles.forEach(files::add);
      }
    }
    return files;
  }

  /** Changes the first byte of {@code content} in each log segment, and returns their count. */
  private static int corruptLogFiles(Path dataDirectory, String content) throws IOException {
    int fileCount = 0;
    for (Path segment : listLogSegments(dataDirectory)) {
      int offset = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(content);
      if (offset >= 0) {
        try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          fileCount += file.write(ByteBuffer.allocate(1), offset);
        }
      }
    }
    return fileCount;
  }

  private static List<Path> listLogSegments(Path dataDirectory) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < TestCluster.LOOP_COUNT; loopIndex++) {
      try (DirectoryStream<Path> segments =
          Files.newDirectoryStream(
              dataDirectory.resolve("loop-" + loopIndex, "log"), "segment-*")) {
        segments.forEach(files::add);
      }
    }
    return files;
  }

  private void commitTransactions(int transactionCount, int valueBytes) {
    for (int transaction = 0; transaction < transactionCount; transaction++) {
      Map<Key, byte[]> values = new LinkedHashMap<>();
      while (values.size() < 6) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        values.put(Key.of("key-" + random.nextLong()), value);
      }
      client.commitValues(values);
      committedValues.putAll(values);
    }
  }

  private void confirmDisk(int nodeId) throws InterruptedException {
    waitUntil(
        () -> getCounter(nodeId, CounterNames.UNCONFIRMED_REPLICAS) == TestCluster.SHARD_COUNT + 1);
    client.requestStatus(nodeId, new Request.ConfirmDisk(/* isDataLossAccepted= */ false));
  }

  private void verifyValues() {
    committedValues.forEach((key, value) -> assertThat(client.readValue(key)).isEqualTo(value));
  }

  private List<ReplicaStatus.Role> getRoles(int nodeId) {
    return client.getStatus(nodeId).replicas().stream().map(ReplicaStatus::role).toList();
  }

  private boolean hasPreferredLeaders() {
    return client.getClusterMap().getDataShards().stream()
        .allMatch(
            shard ->
                client
                    .getStatus(Endpoints.getNodeId(shard.replicas().getFirst()))
                    .replicas()
                    .stream()
                    .anyMatch(
                        replica ->
                            replica.shardId() == shard.shardId()
                                && replica.role() == ReplicaStatus.Role.LEADER));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("the condition is still false after " + WAIT_TIMEOUT);
      }
      Thread.sleep(20);
    }
  }
}
