package io.intervalkv.backup;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Reads and checks the blocks of a backup, its files in parallel and each file in order. */
public final class BackupReader {
  /** Called concurrently for different files. */
  interface BlockVisitor {
    void visitBlock(int fileIndex, BlockFormat.Block block) throws InterruptedException;
  }

  private final Manifest manifest;
  private final TransferSettings settings;
  private final List<SegmentReader> files;
  private final List<VerifiedChecksums> verifiedChecksums;

  /** Throws if an object of the backup is missing. */
  BackupReader(ObjectStore store, TransferSettings settings) throws IOException {
    this.manifest = Manifest.readManifest(store);
    this.settings = settings;
    this.files = SegmentReader.openFiles(store, manifest);
    this.verifiedChecksums = files.stream().map(_ -> new VerifiedChecksums()).toList();
  }

  /**
   * Reads the whole backup, and throws {@link TransferException} if it is damaged or incomplete.
   */
  public static TransferResult verifyBackup(ObjectStore store, TransferSettings settings)
      throws IOException, InterruptedException {
    BackupReader reader = new BackupReader(store, settings);
    reader.verifyFiles(MachineShare.SINGLE);
    return reader.manifest.createResult();
  }

  Manifest getManifest() {
    return manifest;
  }

  void verifyFiles(MachineShare share) throws IOException, InterruptedException {
    visitBlocks(
        "verification",
        share,
        new long[files.size()],
        (fileIndex, block) -> verifiedChecksums.get(fileIndex).addChecksum(block.checksum()));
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
                files.get(fileIndex).describeSegmentAt(block.offset()));
          }
          visitor.visitBlock(fileIndex, block);
        });
  }

  private void visitBlocks(
      String phase, MachineShare share, long[] startOffsets, BlockVisitor visitor)
      throws IOException, InterruptedException {
    long[] offsets = startOffsets.clone();
    int[] fileIndexes = IntStream.range(0, files.size()).filter(share::includesFile).toArray();
    long totalBytes =
        Arrays.stream(fileIndexes)
            .mapToLong(index -> manifest.files().get(index).byteCount())
            .sum();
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
                          visitor.visitBlock(fileIndex, block);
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
}
