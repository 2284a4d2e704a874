package io.intervalkv.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Reads and checks the blocks of a backup, its files in parallel and each file in order. */
public final class BackupReader {
  /** Called concurrently for different files. */
  interface BlockVisitor {
    void visitBlock(int fileIndex, long offset, BlockFormat.Block block)
        throws InterruptedException;
  }

  private final Path directory;
  private final Manifest manifest;
  private final TransferSettings settings;
  private final List<VerifiedChecksums> verifiedChecksums;

  BackupReader(Path directory, TransferSettings settings) throws IOException {
    this.directory = directory;
    this.manifest = Manifest.readManifest(directory);
    this.settings = settings;
    this.verifiedChecksums = manifest.files().stream().map(_ -> new VerifiedChecksums()).toList();
  }

  /**
   * Reads the whole backup, and throws {@link TransferException} if it is damaged or incomplete.
   */
  public static TransferResult verifyBackup(Path directory, TransferSettings settings)
      throws IOException, InterruptedException {
    BackupReader reader = new BackupReader(directory, settings);
    reader.verifyFiles();
    return reader.manifest.createResult();
  }

  Manifest getManifest() {
    return manifest;
  }

  void verifyFiles() throws IOException, InterruptedException {
    for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
      Path file = Manifest.resolveRowFile(directory, fileIndex);
      long expectedBytes = manifest.files().get(fileIndex).byteCount();
      if (!Files.exists(file)) {
        throw new TransferException(file + " is missing");
      }
      if (Files.size(file) != expectedBytes) {
        throw new TransferException(
            "%s is damaged: it has %d bytes, but the manifest expects %d"
                .formatted(file, Files.size(file), expectedBytes));
      }
    }
    visitBlocks(
        "verification",
        new long[manifest.files().size()],
        (fileIndex, _, block) -> verifiedChecksums.get(fileIndex).addChecksum(block.checksum()));
  }

  /**
   * Visits the blocks of each file from its offset in {@code startOffsets}, and throws at the first
   * one that {@link #verifyFiles} has not read.
   */
  void visitVerifiedBlocks(String phase, long[] startOffsets, BlockVisitor visitor)
      throws IOException, InterruptedException {
    visitBlocks(
        phase,
        startOffsets,
        (fileIndex, offset, block) -> {
          if (!verifiedChecksums.get(fileIndex).containsChecksum(block.checksum())) {
            throw TransferException.createChangedInput(
                Manifest.resolveRowFile(directory, fileIndex));
          }
          visitor.visitBlock(fileIndex, offset, block);
        });
  }

  private void visitBlocks(String phase, long[] startOffsets, BlockVisitor visitor)
      throws IOException, InterruptedException {
    long totalBytes = manifest.createResult().byteCount();
    long[] offsets = startOffsets.clone();
    AtomicLong doneBytes = new AtomicLong(Arrays.stream(offsets).sum());
    try (Progress progress =
        new Progress(
            phase, () -> Progress.formatPercent(doneBytes.get(), totalBytes), settings.log())) {
      IntFunction<WorkerPool.StepSequence> createSequence =
          fileIndex ->
              () -> {
                long offset = offsets[fileIndex];
                BlockFormat.Block block = readBlock(fileIndex, offset);
                visitor.visitBlock(fileIndex, offset, block);
                progress.addWork(block.rows().size(), block.endOffset() - offset);
                doneBytes.addAndGet(block.endOffset() - offset);
                offsets[fileIndex] = block.endOffset();
                return hasBlock(fileIndex, block.endOffset());
              };
      WorkerPool.runSequences(
          IntStream.range(0, offsets.length)
              .filter(fileIndex -> hasBlock(fileIndex, offsets[fileIndex]))
              .mapToObj(createSequence)
              .toList(),
          settings.parallelism(),
          () -> {});
    }
  }

  private boolean hasBlock(int fileIndex, long offset) {
    return offset < manifest.files().get(fileIndex).byteCount();
  }

  private BlockFormat.Block readBlock(int fileIndex, long offset) throws IOException {
    Path file = Manifest.resolveRowFile(directory, fileIndex);
    BlockFormat.Block block = BlockFormat.readBlock(file, offset);
    if (!hasBlock(fileIndex, block.endOffset())
        && block.checksum() != manifest.files().get(fileIndex).checksum()) {
      throw new TransferException(
          file + " does not belong to this backup: its last checksum is not the manifest's");
    }
    return block;
  }
}
