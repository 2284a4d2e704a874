package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.RestoreRecord.Phase;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The files that one machine of a restore verifies and writes. A file has a position in the cluster
 * once it is verified, and no machine writes a row before all files have one.
 */
final class RestoreShare {
  private final Database database;
  private final BackupReader reader;
  private final TransferSettings settings;
  private final int fileCount;
  private boolean isVerified;

  RestoreShare(Database database, BackupReader reader, TransferSettings settings) {
    this.database = database;
    this.reader = reader;
    this.settings = settings;
    this.fileCount = reader.getFileCount();
  }

  private void verifyFiles() throws IOException, InterruptedException {
    if (!isVerified) {
      try {
        reader.verifyFiles(settings.machine());
      } catch (TransferException exception) {
        throw TransferException.createUnfinishedRefusal(
            exception.getMessage() + "; the restore keeps the cluster locked");
      }
      isVerified = true;
    }
  }

  void writeFiles(BatchWriter writer) throws IOException, InterruptedException {
    verifyFiles();
    if (settings.machine().machineCount() > 1) {
      writer.createPositions(
          IntStream.range(0, fileCount).filter(settings.machine()::includesFile));
      waitForMachines(writer, "verification", (_, position) -> position.isPresent());
    }
    reader.visitVerifiedBlocks(
        "restore",
        settings.machine(),
        writer.readPositions(fileCount),
        (fileIndex, block) -> writeBlock(writer, fileIndex, block));
  }

  void waitForAllFiles(BatchWriter writer) throws InterruptedException {
    waitForMachines(
        writer, "rows", (index, position) -> position.orElse(0) == reader.getEndOffset(index));
  }

  /**
   * Writes the files of a machine that is not the coordinator, and waits for the completion.
   *
   * @return false if a restore of the backup, possibly an earlier one, was complete already
   */
  boolean joinRestore(RestoreRun run) throws IOException, InterruptedException {
    try {
      RestoreRecord first =
          Retries.waitForCoordinator(
              settings, "this restore", () -> Optional.of(joinOwner(run)).filter(this::isStarted));
      if (first.phase() == Phase.COMPLETE) {
        return false;
      }
      BatchWriter writer = Restore.createWriter(database, settings, first);
      RestoreRecord record = first;
      for (boolean isWritten = false;
          record.phase() == Phase.WRITING && record.jobId() == first.jobId();
          record = joinOwner(run)) {
        isWritten = isWritten || tryWriteFiles(writer);
        Thread.sleep(Retries.DELAY);
      }
      if (record.phase() != Phase.COMPLETE || record.jobId() != first.jobId()) {
        throw TransferException.createTakeover();
      }
      return true;
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createInterruption("restore", exception);
    }
  }

  /** A new restore cannot complete before a machine that has a file has joined it. */
  private boolean isStarted(RestoreRecord record) {
    return record.phase() == Phase.WRITING
        || (record.phase() == Phase.COMPLETE
            && record.backupId().equals(reader.computeBackupId())
            && (settings.isResumeAllowed()
                || IntStream.range(0, fileCount).noneMatch(settings.machine()::includesFile)));
  }

  private RestoreRecord joinOwner(RestoreRun run) throws InterruptedException {
    return Retries.awaitWithRetries(settings, () -> run.joinWriting(reader.computeBackupId()));
  }

  /** Returns false if the restore has a new owner, such as a resumed coordinator. */
  private boolean tryWriteFiles(BatchWriter writer) throws IOException, InterruptedException {
    try {
      writeFiles(writer);
      return true;
    } catch (TransferException exception) {
      if (exception.getCause() instanceof RestoreInProgressException) {
        return false;
      }
      throw exception;
    }
  }

  private void waitForMachines(
      BatchWriter writer, String subject, BiPredicate<Integer, OptionalLong> isFileReady)
      throws InterruptedException {
    for (List<Integer> loggedIndexes = List.of(); ; Thread.sleep(Retries.DELAY)) {
      List<OptionalLong> positions = writer.findPositions(fileCount);
      List<Integer> machineIndexes =
          IntStream.range(0, fileCount)
              .filter(index -> !isFileReady.test(index, positions.get(index)))
              .mapToObj(index -> index % settings.machine().machineCount())
              .distinct()
              .sorted()
              .toList();
      if (machineIndexes.isEmpty()) {
        return;
      }
      if (!machineIndexes.equals(loggedIndexes)) {
        settings
            .log()
            .accept("waiting for the %s of --machine-index %s".formatted(subject, machineIndexes));
        loggedIndexes = machineIndexes;
      }
    }
  }

  static void writeBlock(BatchWriter writer, int fileIndex, BlockFormat.Block block)
      throws InterruptedException {
    writer.writeSharedBatch(
        new Batch(fileIndex, block.offset(), block.endOffset(), block.rows()),
        transaction -> block.rows().forEach(row -> row.writeRow(transaction)));
  }
}
