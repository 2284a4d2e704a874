package io.intervalkv.backup;

import io.intervalkv.client.Change;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.rocksdb.TemporaryTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The last change of each key through one version. The state at that version consists of these
 * rows, and of the snapshot's rows without a change. So a restore writes each key once, in any
 * order, however often the key has changed.
 */
final class ChangedRows implements AutoCloseable {
  /** The highest bits of a key's hash position select its file. */
  private static final int FILE_INDEX_BITS = 6;

  static final int FILE_COUNT = 1 << FILE_INDEX_BITS;

  private static final int MAX_BLOCK_ROW_COUNT = 1000;
  private static final int TARGET_BLOCK_BYTES = 512 << 10;

  /** Each thread holds a whole segment in memory. */
  private static final int MAX_READ_THREAD_COUNT = 16;

  /** Its values begin with the version, so the highest one is the last change. */
  private final TemporaryTable table;

  private final List<TableFile> files =
      IntStream.range(0, FILE_COUNT).mapToObj(TableFile::new).toList();

  ChangedRows(Path temporaryDirectory) throws IOException {
    this.table = new TemporaryTable(temporaryDirectory);
  }

  /** Adds the changes through {@code version} of the keys that {@code keyFilter} accepts. */
  void loadChanges(
      ChangeLog log,
      long segmentCount,
      long version,
      Predicate<Key> keyFilter,
      TransferSettings settings)
      throws IOException, InterruptedException {
    AtomicLong nextIndex = new AtomicLong();
    int threadCount = Math.min(settings.parallelism(), MAX_READ_THREAD_COUNT);
    try (Progress progress =
        new Progress(
            "changes",
            () -> Progress.formatPercent(Math.min(nextIndex.get(), segmentCount), segmentCount),
            settings.log())) {
      WorkerPool.StepSequence sequence =
          () -> {
            long segmentIndex = nextIndex.getAndIncrement();
            if (segmentIndex >= segmentCount) {
              return false;
            }
            int sizeBytes =
                log.visitChanges(
                    segmentIndex,
                    changes -> {
                      addChanges(changes, version, keyFilter);
                      progress.addWork(changes.size(), 0);
                    });
            progress.addWork(0, sizeBytes);
            return true;
          };
      WorkerPool.runSequences(Collections.nCopies(threadCount, sequence), threadCount, () -> {});
      table.compactEntries();
      WorkerPool.runSequences(
          files.stream().<WorkerPool.StepSequence>map(file -> file::indexNextBlock).toList(),
          threadCount,
          () -> {});
    }
  }

  private void addChanges(List<Change> changes, long version, Predicate<Key> keyFilter) {
    table.addEntries(
        changes.stream()
            .filter(change -> change.version() <= version && keyFilter.test(change.key()))
            .map(change -> Map.entry(encodeKey(change.key()), encodeChange(change)))
            .toList());
  }

  /** Returns the files of the changed rows that exist. */
  List<RowFile> getFiles() {
    return List.copyOf(files);
  }

  List<Row> selectUnchangedRows(List<Row> rows) {
    List<Boolean> isChanged =
        table.containsKeys(rows.stream().map(row -> encodeKey(row.key())).toList());
    return IntStream.range(0, rows.size())
        .filter(index -> !isChanged.get(index))
        .mapToObj(rows::get)
        .toList();
  }

  /** The hash position comes first, so that a block belongs to few shards. */
  private static byte[] encodeKey(Key key) {
    BinaryWriter writer = new BinaryWriter(Integer.BYTES + key.getEncodedLength());
    writer.writeInt(key.getHashPosition());
    key.encode(writer);
    return writer.toByteArray();
  }

  private static byte[] encodeChange(Change change) {
    BinaryWriter writer = new BinaryWriter(BlockFormat.estimateChangeBytes(change));
    BlockFormat.writeChange(writer, change);
    return writer.toByteArray();
  }

  @Override
  public void close() {
    table.close();
  }

  /** A part of the table. An offset is the sum of the sizes of the preceding entries. */
  private final class TableFile implements RowFile {
    private final int fileIndex;

    /** The key at which the search for each block starts. The last entry has no block. */
    private final NavigableMap<Long, byte[]> startKeysByOffset = new TreeMap<>();

    TableFile(int fileIndex) {
      this.fileIndex = fileIndex;
      startKeysByOffset.put(0L, new byte[] {(byte) (fileIndex << (Byte.SIZE - FILE_INDEX_BITS))});
    }

    /** Returns false at the end of the file. */
    boolean indexNextBlock() {
      long offset = getEndOffset();
      BlockCollector block = readBlock(offset);
      if (block.sizeBytes > 0) {
        // No key is between the last one and its extension by a zero byte.
        startKeysByOffset.put(
            offset + block.sizeBytes, Arrays.copyOf(block.lastKey, block.lastKey.length + 1));
      }
      return block.sizeBytes > 0;
    }

    @Override
    public long getEndOffset() {
      return startKeysByOffset.lastKey();
    }

    @Override
    public void visitBlocks(long offset, BlockFormat.BlockVisitor visitor)
        throws IOException, InterruptedException {
      BlockCollector block = readBlock(offset);
      visitor.visitBlock(
          new BlockFormat.Block(block.rows, offset, offset + block.sizeBytes, /* checksum= */ 0));
    }

    @Override
    public String describeBlockAt(long offset) {
      return "the temporary table";
    }

    private BlockCollector readBlock(long offset) {
      BlockCollector block = new BlockCollector();
      table.visitEntries(
          Objects.requireNonNull(startKeysByOffset.get(offset)),
          (key, value) ->
              Byte.toUnsignedInt(key[0]) >> (Byte.SIZE - FILE_INDEX_BITS) == fileIndex
                  && block.addEntry(key, value));
      return block;
    }
  }

  private static final class BlockCollector {
    final List<Row> rows = new ArrayList<>();
    byte[] lastKey = new byte[0];
    int sizeBytes;

    /** Returns whether the block has room for another entry. */
    boolean addEntry(byte[] key, byte[] value) {
      Change change = BlockFormat.readChange(new BinaryReader(value));
      if (change.value() != null) {
        rows.add(new Row(change.key(), change.value(), change.expiryTime()));
      }
      lastKey = key;
      sizeBytes += value.length;
      return rows.size() < MAX_BLOCK_ROW_COUNT && sizeBytes < TARGET_BLOCK_BYTES;
    }
  }
}
