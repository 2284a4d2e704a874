package io.intervalkv.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ReadView;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.storage.file.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Upgrades nodes whose logs no replica can replace. The README beside the archives describes them.
 */
class SingleNodeUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final NodeAddress ADDRESS = new NodeAddress("node1.loopback.test", 14291);
  private static final int LOOP_COUNT = 2;
  private static final int ROW_COUNT = 6;
  private static final int MANIFEST_FIRST_NUMBER_OFFSET = 8;

  /** The bits that a kind of damage inverts. */
  enum Damage {
    ONE_BIT(1),
    /** The CRC-32C generator has the syndrome 0, so without one bit it has that bit's syndrome. */
    SYNDROME_OF_ONE_BIT(0x1_05EC_76F0L),
    EIGHT_BYTES(-1);

    private final long mask;

    Damage(long mask) {
      this.mask = mask;
    }
  }

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"5712d50", "54dd0cf3"})
  void releasesSegmentsWithoutSecondChecksums(String commit) throws Exception {
    extractArchive(commit);
    try (NodeServer _ = startNode()) {
      verifyRows();
      Conditions.waitUntil(
          TIMEOUT, () -> readFirstSegmentNumber(0) > 1 && readFirstSegmentNumber(1) > 1);
    }
    for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
      Files.deleteIfExists(getFirstSegment(loopIndex));
    }

    try (NodeServer _ = startNode()) {
      verifyRows();
    }
  }

  @Test
  void correctsOneBitThatASecondChecksumProves() throws Exception {
    extractArchive("678d0f45");
    injectDamage(findValueOffset(), Damage.ONE_BIT);

    try (NodeServer _ = startNode()) {
      verifyRows();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5712d50,SYNDROME_OF_ONE_BIT",
    "54dd0cf3,SYNDROME_OF_ONE_BIT",
    "54dd0cf3,ONE_BIT",
    "678d0f45,SYNDROME_OF_ONE_BIT",
    "678d0f45,EIGHT_BYTES"
  })
  void refusesDamagedValueOfTheLastLoop(String commit, Damage damage) throws Exception {
    extractArchive(commit);
    injectDamage(findValueOffset(), damage);

    assertRefusedWithoutModification();
  }

  /** The segments of these releases end with their last batch, whose header stays intact here. */
  @ParameterizedTest
  @CsvSource({"5712d50,ONE_BIT", "5712d50,EIGHT_BYTES", "54dd0cf3,EIGHT_BYTES"})
  void refusesDamagedLastBatchWithoutAnEndRecord(String commit, Damage damage) throws Exception {
    extractArchive(commit);
    injectDamage((int) Files.size(getFirstSegment(1)) - 2 * Long.BYTES, damage);

    assertRefusedWithoutModification();
  }

  @Test
  void refusesStateWithoutItsCurrentFileBeforeTheFirstFlush() throws Exception {
    extractArchive("678d0f45");
    try (Stream<Path> paths = Files.list(directory.resolve("loop-1/state"))) {
      for (Path file :
          paths.filter(path -> path.toString().matches(".*(CURRENT|sst|blob)")).toList()) {
        Files.delete(file);
      }
    }

    assertRefusedWithoutModification("loop-1/state is corrupt: CURRENT is missing");
  }

  private void assertRefusedWithoutModification() throws IOException {
    assertRefusedWithoutModification("loop-1/log/segment-");
  }

  private void assertRefusedWithoutModification(String expectedMessage) throws IOException {
    Map<Path, ByteBuffer> expectedFiles = readFiles();
    assertThatThrownBy(() -> startNode().close())
        .isInstanceOf(NodeStartupException.class)
        .hasCauseInstanceOf(CorruptStorageException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(readFiles()).isEqualTo(expectedFiles);
  }

  private void extractArchive(String commit) {
    String archive = "src/test/resources/single-node/" + commit + ".tar.gz";
    Commands.runProcess(new ProcessBuilder("tar", "-xmzf", archive, "-C", directory.toString()))
        .assertSuccess();
  }

  private NodeServer startNode() {
    ClusterSettings cluster = new ClusterSettings(List.of(ADDRESS), 2, 1);
    return NodeServer.start(
        new NodeConfig(ADDRESS, "default", cluster, LOOP_COUNT, 64 << 20, NodeTuning.DEFAULT),
        ADDRESS,
        directory);
  }

  private static void verifyRows() {
    try (Database database =
        Database.connect(ADDRESS.toString(), DatabaseOptions.DEFAULT.withConnectTimeout(TIMEOUT))) {
      ReadView view = database.beginSnapshotTransaction();
      for (int index = 0; index < ROW_COUNT; index++) {
        assertThat(view.get(Key.of("key" + index)))
            .hasValue(("value" + index + "0123456789".repeat(2000)).getBytes(UTF_8));
      }
    }
  }

  private int findValueOffset() throws IOException {
    return Files.readString(getFirstSegment(1), ISO_8859_1).indexOf("value1");
  }

  /** Damages the first segment of loop 1. */
  private void injectDamage(int offset, Damage damage) throws IOException {
    byte[] bytes = Files.readAllBytes(getFirstSegment(1));
    BitSet.valueOf(new long[] {damage.mask}).stream()
        .forEach(
            bitIndex ->
                bytes[offset + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE)));
    Files.write(getFirstSegment(1), bytes);
  }

  private Path getFirstSegment(int loopIndex) {
    return directory.resolve("loop-" + loopIndex + "/log/segment-0000000000000001.log");
  }

  private long readFirstSegmentNumber(int loopIndex) throws IOException {
    Path manifest = getFirstSegment(loopIndex).resolveSibling("manifest");
    return ByteBuffer.wrap(Files.readAllBytes(manifest)).getLong(MANIFEST_FIRST_NUMBER_OFFSET);
  }

  private Map<Path, ByteBuffer> readFiles() throws IOException {
    Map<Path, ByteBuffer> contents = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
