package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.EngineDirectory;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbDirectory;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages the RocksDB files of a store, repairs it, and compares each replica with its original.
 */
class BitFlipRepairTest {
  private static final int REPLICA_COUNT = 12;
  private static final int NAMESPACE_COUNT = 4;
  private static final int FLUSH_COUNT = 2;
  private static final int ROW_COUNT = 2400;
  private static final int LARGE_VALUE_BYTES = 5000;
  private static final int FLIPS_PER_FILE = Integer.getInteger("flipsPerFile", 6);
  private static final long RANGE_SIZE = Math.ceilDiv(HashRange.SPACE_SIZE, REPLICA_COUNT);

  /** RocksDB caches this header byte without a check, so its correction comes too late. */
  private static final int BLOB_COMPRESSION_TYPE_OFFSET = 13;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, ReplicaChecksum> expectedChecksums = new TreeMap<>();
  @TempDir Path originalDirectory;
  @TempDir Path trialDirectory;

  @BeforeEach
  void writeOriginalStore() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      for (int version = 1; version <= FLUSH_COUNT; version++) {
        original.writeTables(version);
      }
    }
    // The release of a snapshot starts compactions, which must not change the original files.
    try (OpenStore copy = openCopy(originalDirectory, _ -> {})) {
      expectedChecksums.putAll(copy.computeChecksums());
    }
  }

  @Test
  void flippedBitInAnyPartOfATableLosesNoReplica() throws IOException {
    for (Path table : listFiles(".sst")) {
      int fileBytes = (int) Files.size(table);
      // The footer; the filter, index, range deletions and properties; the whole file.
      int[] suffixLengths = {53, Math.min(fileBytes, 2000), fileBytes};
      for (int trial = 0; trial < FLIPS_PER_FILE; trial++) {
        int offset = fileBytes - 1 - random.nextInt(suffixLengths[trial % suffixLengths.length]);
        assertThat(findLostShardIds(table, content -> flipRandomBit(content, offset)))
            .as("%s at offset %d", table, offset)
            .isEmpty();
      }
    }
  }

  /** With the unreferenced table of a kill, the stored positions are read before the open. */
  @Test
  void flippedBitInATableAfterAKillLosesNoReplica() throws IOException {
    Files.write(originalDirectory.resolve("state/000999.sst"), new byte[100]);
    for (Path table : listFiles(".sst")) {
      for (int offset : new int[] {20, (int) Files.size(table) - 1}) {
        assertThat(findLostShardIds(table, content -> flipRandomBit(content, offset)))
            .as("%s at offset %d", table, offset)
            .isEmpty();
      }
    }
  }

  @Test
  void flippedBitInTheHeaderOrFooterOfABlobFileLosesNoReplica() throws IOException {
    Path file = listFiles(".blob").getLast();
    for (int trial = 0; trial < FLIPS_PER_FILE; trial++) {
      int offset =
          trial % 2 == 0 ? random.nextInt(30) : (int) Files.size(file) - 1 - random.nextInt(32);
      List<Integer> lostShardIds =
          findLostShardIds(file, content -> flipRandomBit(content, offset));
      if (offset != BLOB_COMPRESSION_TYPE_OFFSET) {
        assertThat(lostShardIds).as("%s at offset %d", file, offset).isEmpty();
      }
    }
  }

  @Test
  void flippedBitInEachTableOfAnOpenStoreLosesNoReplica() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      for (Path table : listFiles(".sst")) {
        byte[] content = Files.readAllBytes(table);
        flipRandomBit(content, random.nextInt(content.length / 5));
        Files.write(table, content, StandardOpenOption.WRITE);
      }
      original.rewriteStore();
      assertThat(original.computeChecksums()).hasSize(REPLICA_COUNT).isEqualTo(expectedChecksums);
    }
  }

  @Test
  void flippedBitInALargeValueLosesOnlyItsReplica() throws IOException {
    Path file = listFiles(".blob").getLast();
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    for (int trial = 0; trial < FLIPS_PER_FILE; trial++) {
      int shardId = getShardId(createKey(random.nextInt(2 * REPLICA_COUNT)));
      int offset =
          text.indexOf(Character.toString(shardId).repeat(LARGE_VALUE_BYTES))
              + random.nextInt(LARGE_VALUE_BYTES);
      assertThat(findLostShardIds(file, content -> flipRandomBit(content, offset)))
          .containsExactly(shardId);
    }
  }

  @Test
  void rebuildsTheOwnerOfALargeValueWithoutSpaceForARewrite() throws IOException {
    try (OpenStore source = new OpenStore(originalDirectory);
        OpenStore copy = openCopyWithDamagedValue(/* shardId= */ 5)) {
      ReplicaState replica = copy.getReplica(5);
      copy.maxCopyShare = 0.1;
      copy.startRewrite();
      copy.runtime.runUntil(() -> copy.refusedRewriteCount == 3);
      assertThat(replica.isAwaitingRewrite()).as("without space for the replica").isTrue();

      copy.maxCopyShare = 0.5;
      copy.runtime.runUntil(() -> copy.refusedRewriteCount == 5);
      assertThat(replica.isAwaitingRewrite()).isFalse();
      assertThat(copy.computeChecksums()).hasSize(REPLICA_COUNT - 1).doesNotContainKey(5);
      copy.installSnapshot(source, 5);
      assertThat(copy.computeChecksums()).isEqualTo(expectedChecksums);
    }

    try (OpenStore copy = new OpenStore(trialDirectory.resolve("loop"))) {
      assertThat(copy.computeChecksums()).isEqualTo(expectedChecksums);
      copy.rewriteStore();
      assertThat(copy.computeChecksums()).isEqualTo(expectedChecksums);
    }
  }

  /** No correction restores an overwritten run of bytes. */
  @Test
  void replacesEachDestroyedTableWithoutSpaceForARewrite() throws IOException {
    int maxCompleteCount = 0;
    for (Path table : listFiles(".sst")) {
      try (OpenStore source = new OpenStore(copyOriginalStore());
          OpenStore copy = openCopy(table, BitFlipRepairTest::destroyBytes)) {
        copy.maxCopyShare = 0.1;
        copy.rewriteStore();
        Set<Integer> completeShardIds = copy.computeChecksums().keySet();
        for (int shardId = 1; shardId <= REPLICA_COUNT; shardId++) {
          if (!completeShardIds.contains(shardId)) {
            copy.installSnapshot(source, shardId);
          }
        }

        assertThat(copy.computeChecksums()).as("%s", table).isEqualTo(expectedChecksums);
        for (ScrubPosition position = ScrubPosition.START; position != null; ) {
          position = copy.engine.scrubFile(position).nextPosition();
        }
        copy.runtime.awaitCompletion(copy.store::flush);
        maxCompleteCount = Math.max(maxCompleteCount, completeShardIds.size());
      }
      try (OpenStore copy = new OpenStore(trialDirectory.resolve("loop"))) {
        copy.engine.deletePredecessors();
        assertThat(copy.computeChecksums()).as("after a restart").isEqualTo(expectedChecksums);
      }
    }
    assertThat(maxCompleteCount).as("beside a block of rows").isBetween(8, REPLICA_COUNT - 1);
  }

  private static void destroyBytes(byte[] content) {
    int offset = content.length / 8;
    Arrays.fill(content, offset, offset + 32, (byte) 0x55);
  }

  private Path copyOriginalStore() throws IOException {
    Path loopDirectory = trialDirectory.resolve("source");
    LocalDirectory.deleteTree(loopDirectory);
    Path state = Files.createDirectories(loopDirectory.resolve("state"));
    for (Path file : listFiles("")) {
      Files.copy(file, state.resolve(file.getFileName()));
    }
    return loopDirectory;
  }

  @Test
  void resumesAReplicaAfterACorrectedTableWithoutSpaceForARewrite() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      for (Path table : listFiles(".sst")) {
        byte[] content = Files.readAllBytes(table);
        flipRandomBit(content, random.nextInt(content.length / 5));
        Files.write(table, content, StandardOpenOption.WRITE);
      }
      ReplicaState replica = original.getReplica(1);
      original
          .store
          .getDamage()
          .reportFailedRead(replica, 0, new CorruptStorageException("state", "injected damage"));
      assertThat(replica.isAwaitingRewrite()).isTrue();

      original.maxCopyShare = 0;
      original.startRewrite();
      original.runtime.runUntil(() -> original.refusedRewriteCount == 2);

      assertThat(replica.isAwaitingRewrite()).isFalse();
      assertThat(original.computeChecksums()).isEqualTo(expectedChecksums);
    }
  }

  @Test
  void endsARepairWithoutSpaceOnlyOnceAllFilesAreIntact() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      // Only the scrub reads the footer of an open table, and the manifest.
      Path table = listFiles(".sst").getLast();
      flipLowestBit(table, (int) Files.size(table) - 1);
      Path manifest =
          table.resolveSibling(Files.readString(listFiles("CURRENT").getFirst()).trim());
      flipLowestBit(manifest, 12);
      original.maxCopyShare = 0;
      StoreRewrite rewrite = original.startRewrite();
      AtomicBoolean isDeleted = new AtomicBoolean();
      original.getReplica(1).delete(() -> isDeleted.set(true));
      original.runtime.runUntil(() -> original.refusedRewriteCount == 3);
      assertThat(rewrite.findDamage()).isNotNull();

      flipLowestBit(manifest, 12);
      original.runtime.runUntil(
          () -> rewrite.findDamage() == null || original.refusedRewriteCount == 9);

      assertThat(rewrite.findDamage()).isNull();
      original.runtime.runUntil(isDeleted::get);
      for (ScrubPosition position = ScrubPosition.START; position != null; ) {
        position = original.engine.scrubFile(position).nextPosition();
      }
      expectedChecksums.remove(1);
      assertThat(original.computeChecksums()).isEqualTo(expectedChecksums);
    }
  }

  @Test
  void correctsATableWithoutACopyThatWouldBarelyFit() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      flipLowestBit(listFiles(".sst").getLast(), 20);
      original.maxCopyShare = 1.1;

      StoreRewrite rewrite = original.startRewrite();
      original.runtime.runUntil(() -> rewrite.findDamage() == null);

      assertThat(rewrite.getRewriteCount()).isZero();
      assertThat(original.computeChecksums()).isEqualTo(expectedChecksums);
    }
  }

  @Test
  void startsACopyThatBarelyFitsIfAReplicaIsLost() throws IOException {
    try (OpenStore copy = openCopyWithDamagedValue(/* shardId= */ 5)) {
      copy.maxCopyShare = 1.1;
      copy.rewriteStore();
      assertThat(copy.computeChecksums()).hasSize(REPLICA_COUNT - 1).doesNotContainKey(5);
    }
  }

  @Test
  void startsACopyThatBarelyFitsIfAFileCannotBeCorrected() throws IOException {
    try (OpenStore original = new OpenStore(originalDirectory)) {
      flipLowestBit(listFiles("CURRENT").getFirst(), 1);
      original.maxCopyShare = 1.1;
      original.rewriteStore();
      assertThat(original.computeChecksums()).isEqualTo(expectedChecksums);
    }
  }

  private static void flipLowestBit(Path file, int offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int value = content.read();
      content.seek(offset);
      content.write(value ^ 1);
    }
  }

  private OpenStore openCopyWithDamagedValue(int shardId) throws IOException {
    Path file = listFiles(".blob").getLast();
    int offset =
        Files.readString(file, StandardCharsets.ISO_8859_1)
            .indexOf(Character.toString(shardId).repeat(LARGE_VALUE_BYTES));
    return openCopy(file, content -> flipRandomBit(content, offset));
  }

  @Test
  void damageWithTheFileChecksumOfOneFlippedBitIsLeftUnchanged() throws IOException {
    Path table =
        listFiles(".sst").stream()
            .filter(path -> path.toFile().length() > 200_000)
            .findFirst()
            .orElseThrow();
    // Adding the generator polynomial preserves a CRC. This is that of CRC-32C without one term.
    Consumer<byte[]> corruption =
        content -> {
          ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
          buffer.putLong(40_000, buffer.getLong(40_000) ^ (0x82f63b78L << 1));
        };
    byte[] expectedContent = Files.readAllBytes(table);
    corruption.accept(expectedContent);

    assertThat(findLostShardIds(table, corruption)).hasSizeBetween(1, 4);
    assertThat(getTrialPath(table)).hasBinaryContent(expectedContent);
  }

  /** Repairs a damaged copy of the store, and asserts that all other replicas are unchanged. */
  private List<Integer> findLostShardIds(Path file, Consumer<byte[]> corruption)
      throws IOException {
    try (OpenStore copy = openCopy(file, corruption)) {
      copy.rewriteStore();
      Map<Integer, ReplicaChecksum> checksums = copy.computeChecksums();
      checksums.forEach(
          (shardId, checksum) -> assertThat(expectedChecksums).containsEntry(shardId, checksum));
      return expectedChecksums.keySet().stream().filter(id -> !checksums.containsKey(id)).toList();
    }
  }

  private OpenStore openCopy(Path file, Consumer<byte[]> corruption) throws IOException {
    Path loopDirectory = trialDirectory.resolve("loop");
    LocalDirectory.deleteTree(loopDirectory);
    Files.createDirectories(loopDirectory.resolve("state"));
    for (Path source : listFiles("")) {
      byte[] content = Files.readAllBytes(source);
      if (source.equals(file)) {
        corruption.accept(content);
      }
      Files.write(getTrialPath(source), content);
    }
    return new OpenStore(loopDirectory);
  }

  private Path getTrialPath(Path originalFile) {
    return trialDirectory.resolve("loop").resolve(originalDirectory.relativize(originalFile));
  }

  private void flipRandomBit(byte[] content, int offset) {
    content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.list(originalDirectory.resolve("state"))) {
      List<Path> files = paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }

  private static Key createKey(int rowIndex) {
    return Key.of(
        "namespace" + rowIndex % NAMESPACE_COUNT,
        ("key" + rowIndex).getBytes(StandardCharsets.UTF_8),
        new byte[0]);
  }

  private static int getShardId(Key key) {
    return 1 + (int) (Integer.toUnsignedLong(key.getHashPosition()) / RANGE_SIZE);
  }

  private static final class OpenStore implements AutoCloseable {
    /** A shared block cache would serve the intact blocks of an earlier copy. */
    private final RocksDbResources resources =
        new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);

    private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
    private final Map<Integer, ReplicaState> replicas = new TreeMap<>();
    private final ReplaceableEngine engine;
    private final StateStore store;
    private double maxCopyShare = Double.POSITIVE_INFINITY;
    private int refusedRewriteCount;

    OpenStore(Path directory) {
      EngineDirectory databases =
          new RocksDbDirectory(
              directory,
              resources,
              /* isRebuildable= */ true,
              new StateCheck(Map.of(1, ShardModel.getPosition(FLUSH_COUNT))));
      engine = new ReplaceableEngine(limitSpace(databases));
      store =
          StateStore.openStore(
              runtime,
              engine,
              new StateExecutors(runtime, runtime, runtime),
              new StateStoreSettings(1, 1 << 20, 16 << 20));
      for (int shardId = 1; shardId <= REPLICA_COUNT; shardId++) {
        HashRange range =
            new HashRange(
                (shardId - 1) * RANGE_SIZE, Math.min(HashRange.SPACE_SIZE, shardId * RANGE_SIZE));
        replicas.put(shardId, store.openReplica(shardId, range).state());
      }
    }

    private EngineDirectory limitSpace(EngineDirectory databases) {
      return (EngineDirectory)
          Proxy.newProxyInstance(
              EngineDirectory.class.getClassLoader(),
              new Class<?>[] {EngineDirectory.class},
              (_, method, arguments) -> {
                if (method.getName().equals("createReplacement") && maxCopyShare < 1) {
                  refusedRewriteCount++;
                  return null;
                }
                return method.getName().equals("hasSpaceForCopy")
                    ? Boolean.valueOf((double) arguments[0] <= maxCopyShare)
                    : method.invoke(databases, arguments);
              });
    }

    ReplicaState getReplica(int shardId) {
      return Objects.requireNonNull(replicas.get(shardId));
    }

    void installSnapshot(OpenStore source, int shardId) {
      new RepairSteps(source.runtime, source.getReplica(shardId), runtime, getReplica(shardId))
          .repairReplica();
    }

    /** Each byte of a value is its shard id. */
    void writeTables(int version) {
      for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
        Key key = createKey(rowIndex);
        byte[] value = new byte[rowIndex < 2 * REPLICA_COUNT ? LARGE_VALUE_BYTES : 100];
        Arrays.fill(value, (byte) getShardId(key));
        Objects.requireNonNull(replicas.get(getShardId(key)))
            .putRow(key, version, value, version - 1);
      }
      long creationMicros = version * 1_000_000_000_000L;
      for (ReplicaState replica : replicas.values()) {
        replica.putOutcome(OutcomeClass.HOME, new AttemptId(creationMicros, 7, 9), version);
        replica.dropOutcomesBefore(OutcomeClass.HOME, creationMicros);
        replica.markApplied(ShardModel.getPosition(version).position(), ShardModel.MEMBERSHIP);
      }
      runtime.runUntilIdle();
      runtime.awaitCompletion(store::flush);
    }

    StoreRewrite startRewrite() {
      StoreRewrite rewrite = new StoreRewrite(store, engine);
      rewrite.reportDamage(new CorruptStorageException(engine.toString(), "injected damage"));
      rewrite.startIfRequired();
      return rewrite;
    }

    void rewriteStore() {
      StoreRewrite rewrite = startRewrite();
      runtime.runUntil(() -> rewrite.getRewriteCount() == 1);
    }

    /** Returns the checksums of the complete replicas by shard id. */
    Map<Integer, ReplicaChecksum> computeChecksums() {
      Map<Integer, ReplicaChecksum> checksums = new TreeMap<>();
      replicas.forEach(
          (shardId, replica) -> {
            if (replica.isComplete()) {
              checksums.put(
                  shardId,
                  runtime.awaitResult(callback -> replica.computeChecksum(callback, () -> {})));
            }
          });
      return checksums;
    }

    @Override
    public void close() {
      engine.close();
      resources.close();
    }
  }
}
