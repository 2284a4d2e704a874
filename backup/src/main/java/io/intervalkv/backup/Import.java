package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.ReadView;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes the rows of a JSON Lines file, after it has checked all lines. */
public final class Import {
  private static final int MAX_REPORTED_LINE_COUNT = 100;

  private record CheckedFile(
      Path file,
      String contentId,
      VerifiedChecksums checksums,
      NamespaceCheck namespaces,
      TransferResult result) {}

  private Import() {}

  /** Logs the invalid lines of {@code file}, and throws {@link TransferException} if it has any. */
  public static TransferResult verifyFile(Path file, TransferSettings settings)
      throws IOException, InterruptedException {
    return checkLines(file, settings).result();
  }

  /**
   * The last line of a key wins. With {@link TransferSettings#isResumeAllowed}, it only continues
   * the import of the same content, and never starts one. If that import is complete, it succeeds
   * only if the cluster's rows are those that {@code policy} would leave.
   */
  public static TransferResult importRows(
      Database database, Path file, ExistingRowPolicy policy, TransferSettings settings)
      throws IOException, InterruptedException {
    CheckedFile input = checkLines(file, settings);
    WriteJob newJob = WriteJob.createImport(file, input.contentId());
    WriteJob job =
        Retries.runTransaction(
            database,
            settings,
            view ->
                settings.isResumeAllowed()
                    ? ImportJobs.requireStoredJob(view, newJob)
                    : ImportJobs.checkNewJob(view, newJob));
    if (job.equals(newJob)
        && policy == ExistingRowPolicy.REFUSE
        && input.namespaces().mayHaveRows(database)) {
      // Each batch repeats the check when it commits.
      compareRows(database, input, ImportWriter::checkBatch, settings);
    }
    BatchWriter writer = new BatchWriter(database, settings, job.runId());
    if (!job.equals(newJob)
        && Retries.runTransaction(database, settings, view -> ImportJobs.isComplete(view, job))) {
      writer.deleteProgress();
      // The record may be that of an earlier import: a run that dies before startJob leaves none.
      compareRows(
          database,
          input,
          (view, batch) -> ImportWriter.checkImportedBatch(view, batch, policy),
          settings);
      settings.log().accept("the import was already complete, so nothing was written");
      return input.result();
    }
    try {
      if (job.equals(newJob)) {
        Retries.runTransaction(
            database, settings, transaction -> ImportJobs.startJob(transaction, job));
      } else {
        settings.log().accept("resuming the " + job.describeJob());
      }
      long[] positions = writer.readPositions(ImportBatcher.SEQUENCE_COUNT);
      ImportWriter importWriter = new ImportWriter(writer, job, policy);
      Retries.runTransaction(
          database,
          settings,
          transaction -> importWriter.prepareResumption(transaction, positions));
      visitBatches("import", input, positions, importWriter::writeBatch, settings);
      Retries.runTransaction(
          database, settings, transaction -> ImportJobs.completeJob(transaction, job));
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createInterruption("import", exception);
    }
    writer.deleteProgress();
    return input.result();
  }

  /** Removes the record of an incomplete import. Its rows stay, and the file need not exist. */
  public static void abandonImport(Database database, Path file, TransferSettings settings)
      throws InterruptedException {
    WriteJob template = WriteJob.createImport(file, "");
    Key key = template.getKey();
    WriteJob job =
        Retries.runTransaction(database, settings, view -> WriteJob.readJob(view, key))
            .orElseThrow(
                () -> new TransferException("the cluster has no " + template.describeJob()));
    try {
      Retries.runTransaction(
          database,
          settings,
          transaction -> {
            if (WriteJob.readJob(transaction, key).equals(Optional.of(job))) {
              transaction.restoreRow(key, null);
            }
            return true;
          });
    } catch (DatabaseException exception) {
      throw TransferException.createIncompleteAbandonment("import", exception);
    }
    new BatchWriter(database, settings, job.runId()).deleteProgress();
  }

  /** Passes each batch of {@code input} to {@code batchCheck}, within the rate limits of reads. */
  private static void compareRows(
      Database database,
      CheckedFile input,
      BiConsumer<ReadView, Batch> batchCheck,
      TransferSettings settings)
      throws IOException, InterruptedException {
    RowComparison comparison = new RowComparison(database, settings);
    ImportBatchRunner.BatchHandler handler = batch -> comparison.checkBatch(batch, batchCheck);
    visitBatches("comparison", input, new long[ImportBatcher.SEQUENCE_COUNT], handler, settings);
  }

  private static CheckedFile checkLines(Path file, TransferSettings settings)
      throws IOException, InterruptedException {
    if (!Files.isRegularFile(file)) {
      throw new TransferException(
          file
              + (Files.exists(file)
                  ? " is not a regular file, which an import has to read twice"
                  : " does not exist"));
    }
    VerifiedChecksums checksums = new VerifiedChecksums();
    JsonLinesReader reader = new JsonLinesReader(file, checksums::addChecksum);
    try (Progress progress = createProgress("verification", reader, Files.size(file), settings)) {
      LineChecker checker = new LineChecker(progress, settings.log());
      String contentId = reader.visitLines(settings.parallelism(), checker);
      if (checker.errorCount > 0) {
        throw new TransferException(
            "%s has %d invalid %s, and nothing was written; the first is %s"
                .formatted(
                    file,
                    checker.errorCount,
                    checker.errorCount == 1 ? "line" : "lines",
                    checker.firstError));
      }
      if (checker.rowCount == 0) {
        settings.log().accept("warning: " + file + " has no rows");
      }
      return new CheckedFile(
          file,
          contentId,
          checksums,
          checker.namespaces,
          new TransferResult(checker.rowCount, reader.getVisitedByteCount(), null));
    }
  }

  private static void visitBatches(
      String phase,
      CheckedFile checkedFile,
      long[] positions,
      ImportBatchRunner.BatchHandler handler,
      TransferSettings settings)
      throws IOException, InterruptedException {
    JsonLinesReader reader = createVerifyingReader(checkedFile);
    ImportBatchRunner runner =
        new ImportBatchRunner(
            handler,
            new SupersededLines(
                visitor ->
                    visitRows(checkedFile, createVerifyingReader(checkedFile), visitor, settings),
                SupersededLines.WINDOW_LINE_COUNT));
    try (Progress progress =
            createProgress(phase, reader, checkedFile.result().byteCount(), settings);
        ImportBatcher batcher =
            new ImportBatcher(runner, positions, settings.parallelism(), progress)) {
      visitRows(checkedFile, reader, batcher::addRow, settings);
      batcher.flushRows();
    }
  }

  private static JsonLinesReader createVerifyingReader(CheckedFile checkedFile) {
    return new JsonLinesReader(
        checkedFile.file(),
        checksum -> {
          if (!checkedFile.checksums().containsChecksum(checksum)) {
            throw TransferException.createChangedInput(checkedFile.file().toString());
          }
        });
  }

  private static void visitRows(
      CheckedFile checkedFile,
      JsonLinesReader reader,
      SupersededLines.RowVisitor rowVisitor,
      TransferSettings settings)
      throws IOException, InterruptedException {
    JsonLinesReader.LineVisitor visitor =
        new JsonLinesReader.LineVisitor() {
          @Override
          public void visitRow(long lineNumber, Row row) throws IOException, InterruptedException {
            rowVisitor.visitRow(lineNumber, row);
          }

          @Override
          public void visitError(long lineNumber, String message) {
            throw TransferException.createChangedInput(checkedFile.file().toString());
          }
        };
    if (!reader.visitLines(settings.parallelism(), visitor).equals(checkedFile.contentId())) {
      throw TransferException.createChangedInput(checkedFile.file().toString());
    }
  }

  private static Progress createProgress(
      String phase, JsonLinesReader reader, long fileBytes, TransferSettings settings) {
    return new Progress(
        phase,
        () -> Progress.formatPercent(reader.getVisitedByteCount(), fileBytes) + " read",
        settings.log());
  }

  private static final class LineChecker implements JsonLinesReader.LineVisitor {
    private final Progress progress;
    private final Consumer<String> log;
    final NamespaceCheck namespaces = new NamespaceCheck();
    long rowCount;
    long errorCount;
    String firstError = "";

    LineChecker(Progress progress, Consumer<String> log) {
      this.progress = progress;
      this.log = log;
    }

    @Override
    public void visitRow(long lineNumber, Row row) {
      rowCount++;
      namespaces.addRow(row);
      progress.addWork(1, row.getSizeBytes());
    }

    @Override
    public void visitError(long lineNumber, String message) {
      String error = "line " + lineNumber + ": " + message;
      if (++errorCount == 1) {
        firstError = error;
      }
      if (errorCount <= MAX_REPORTED_LINE_COUNT) {
        log.accept(error);
      }
    }
  }
}
