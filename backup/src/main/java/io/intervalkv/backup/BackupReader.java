package io.intervalkv.backup;

import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks one state of a backup, its files in parallel and each file in order. After the
 * snapshot's version, the files of the {@link ChangedRows} follow those of the snapshot.
 */
public final class BackupReader implements AutoCloseable {
  /** Called concurrently for different files. */
  interface BlockVisitor {
    void visitBlock(int fileIndex, BlockFormat.Block block)
        throws IOException, InterruptedException;
  }

  private final BackupSource source;
  private final Predicate<Key> keyFilter;
  private final TransferSettings settings;
  private final Manifest manifest;
  private final ChangeLog changeLog;
  private final RestorePoint point;
  private final List<RowFile> files;
  private final List<VerifiedChecksums> verifiedChecksums;
  private final AtomicLong verifiedRowCount = new AtomicLong();
  private final AtomicLong verifiedByteCount = new AtomicLong();
  private @Nullable ChangedRows changedRows;

  /** Throws if an object of the snapshot is missing, or if the backup lacks the source's time. */
  BackupReader(BackupSource source, Predicate<Key> keyFilter, TransferSettings settings)
      throws IOException {
    this.source = source;
    this.keyFilter = keyFilter;
    this.settings = settings;
    this.manifest = Manifest.readManifest(source.store());
    this.files = new ArrayList<>(SegmentReader.openFiles(source.store(), manifest));
    this.changeLog =
        new ChangeLog(
            source.store(),
            SnapshotToken.parse(manifest.snapshotToken()),
            manifest.getSegmentNames());
    this.point = RestorePoint.selectPoint(changeLog, source.time(), settings.log());
    this.verifiedChecksums = Stream.generate(VerifiedChecksums::new).limit(getFileCount()).toList();
  }

  BackupReader(BackupSource source, TransferSettings settings) throws IOException {
    this(source, _ -> true, settings);
  }

  /**
   * Reads all that a restore would, and throws {@link TransferException} if that is damaged or
   * incomplete.
   */
  public static TransferResult verifyBackup(BackupSource source, TransferSettings settings)
      throws IOException, InterruptedException {
    try (BackupReader reader = new BackupReader(source, settings)) {
      reader.verifyFiles(MachineShare.SINGLE);
      return reader.createResult();
    }
  }

  int getFileCount() {
    return manifest.files().size() + (point.segmentCount() == 0 ? 0 : ChangedRows.FILE_COUNT);
  }

  /** Requires an earlier call of {@link #verifyFiles}. */
  long getEndOffset(int fileIndex) {
    return files.get(fileIndex).getEndOffset();
  }

  long getVersion() {
    return point.version();
  }

  /** Identifies the state, and the offsets of its files. */
  String computeBackupId() {
    return manifest.computeBackupId()
        + (point.segmentCount() == 0
            ? ""
            : ", and its changes through " + VersionTimes.convertToTime(point.version()));
  }

  /** After the snapshot's version, the totals are those of the last {@link #verifyFiles}. */
  TransferResult createResult() {
    return point.segmentCount() == 0
        ? manifest.createResult()
        : new TransferResult(verifiedRowCount.get(), verifiedByteCount.get(), point.version());
  }

  void verifyFiles(MachineShare share) throws IOException, InterruptedException {
    verifiedRowCount.set(0);
    verifiedByteCount.set(0);
    visitBlocks(
        "verification",
        share,
        new long[getFileCount()],
        (fileIndex, block) -> {
          verifiedChecksums.get(fileIndex).addChecksum(block.checksum());
          verifiedRowCount.addAndGet(block.rows().size());
          verifiedByteCount.addAndGet(block.endOffset() - block.offset());
        });
  }

  /**
   * Visits the blocks of each file from its offset in {@code startOffsets}, and throws at the first
   * one that {@link #verifyFiles} has not read.
   */
  void visitVerifiedBlocks(
      String phase, MachineShare share, long[] startOffsets, BlockVisitor visitor)
      throws IOException, InterruptedException {
    visitBlocks(
        phase,
        share,
        startOffsets,
        (fileIndex, block) -> {
          if (!verifiedChecksums.get(fileIndex).containsChecksum(block.checksum())) {
            throw TransferException.createChangedInput(
                files.get(fileIndex).describeBlockAt(block.offset()));
          }
          visitor.visitBlock(fileIndex, block);
        });
  }

  void visitBlocks(String phase, MachineShare share, long[] startOffsets, BlockVisitor visitor)
      throws IOException, InterruptedException {
    loadChanges();
    long[] offsets = startOffsets.clone();
    int[] fileIndexes = IntStream.range(0, files.size()).filter(share::includesFile).toArray();
    long totalBytes = Arrays.stream(fileIndexes).mapToLong(this::getEndOffset).sum();
    AtomicLong doneBytes =
        new AtomicLong(Arrays.stream(fileIndexes).mapToLong(index -> offsets[index]).sum());
    try (Progress progress =
        new Progress(
            phase, () -> Progress.formatPercent(doneBytes.get(), totalBytes), settings.log())) {
      IntFunction<WorkerPool.StepSequence> createSequence =
          fileIndex ->
              () -> {
                files
                    .get(fileIndex)
                    .visitBlocks(
                        offsets[fileIndex],
                        block -> {
                          visitor.visitBlock(fileIndex, selectRows(fileIndex, block));
                          progress.addWork(block.rows().size(), block.endOffset() - block.offset());
                          doneBytes.addAndGet(block.endOffset() - block.offset());
                          offsets[fileIndex] = block.endOffset();
                        });
                return files.get(fileIndex).hasBlock(offsets[fileIndex]);
              };
      WorkerPool.runSequences(
          Arrays.stream(fileIndexes)
              .filter(fileIndex -> files.get(fileIndex).hasBlock(offsets[fileIndex]))
              .mapToObj(createSequence)
              .toList(),
          settings.parallelism(),
          () -> {});
    }
  }

  private void loadChanges() throws IOException, InterruptedException {
    if (changedRows == null && point.segmentCount() > 0) {
      changedRows = new ChangedRows(source.temporaryDirectory());
      changedRows.loadChanges(
          changeLog, point.segmentCount(), point.version(), keyFilter, settings);
      files.addAll(changedRows.getFiles());
    }
  }

  /**
   * Omits the snapshot's rows that a change has replaced or deleted, or that the filter refuses.
   */
  private BlockFormat.Block selectRows(int fileIndex, BlockFormat.Block block) {
    if (fileIndex >= manifest.files().size()) {
      return block;
    }
    List<Row> rows = block.rows().stream().filter(row -> keyFilter.test(row.key())).toList();
    return new BlockFormat.Block(
        changedRows == null ? rows : changedRows.selectUnchangedRows(rows),
        block.offset(),
        block.endOffset(),
        block.checksum());
  }

  @Override
  public void close() {
    if (changedRows != null) {
      changedRows.close();
    }
  }
}
