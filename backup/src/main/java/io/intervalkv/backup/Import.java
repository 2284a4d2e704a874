package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Writes the rows of a JSON Lines file, after it has checked all lines. */
public final class Import {
  private static final int MAX_REPORTED_LINE_COUNT = 100;

  private record CheckedFile(
      String contentId, VerifiedChecksums checksums, TransferResult result) {}

  private Import() {}

  /** Logs the invalid lines of {@code file}, and throws {@link TransferException} if it has any. */
  public static TransferResult verifyFile(Path file, TransferSettings settings)
      throws IOException, InterruptedException {
    return checkLines(file, settings).result();
  }

  /** Overwrites the keys that exist. The last line of a key wins. */
  public static TransferResult importRows(Database database, Path file, TransferSettings settings)
      throws IOException, InterruptedException {
    CheckedFile checkedFile = checkLines(file, settings);
    try {
      JobWriter writer =
          JobWriter.startJob(
              database, settings, WriteJob.createImport(file, checkedFile.contentId()));
      writeRows(file, checkedFile, writer, settings);
      writer.removeJob();
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createInterruption("import", exception);
    }
    return checkedFile.result();
  }

  /** Removes the record of an incomplete import. Its rows stay, and the file need not exist. */
  public static void abandonImport(Database database, Path file, TransferSettings settings)
      throws InterruptedException {
    JobWriter.abandonJob(database, settings, WriteJob.createImport(file, ""));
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
          contentId,
          checksums,
          new TransferResult(checker.rowCount, reader.getVisitedByteCount(), null));
    }
  }

  private static void writeRows(
      Path file, CheckedFile checkedFile, JobWriter writer, TransferSettings settings)
      throws IOException, InterruptedException {
    JsonLinesReader reader =
        new JsonLinesReader(
            file,
            checksum -> {
              if (!checkedFile.checksums().containsChecksum(checksum)) {
                throw TransferException.createChangedInput(file);
              }
            });
    try (Progress progress =
            createProgress("import", reader, checkedFile.result().byteCount(), settings);
        ImportBatcher batcher = new ImportBatcher(writer, settings.parallelism(), progress)) {
      JsonLinesReader.LineVisitor visitor =
          new JsonLinesReader.LineVisitor() {
            @Override
            public void visitRow(long lineNumber, Row row)
                throws IOException, InterruptedException {
              batcher.addRow(lineNumber, row);
            }

            @Override
            public void visitError(long lineNumber, String message) {
              throw TransferException.createChangedInput(file);
            }
          };
      if (!reader.visitLines(settings.parallelism(), visitor).equals(checkedFile.contentId())) {
        throw TransferException.createChangedInput(file);
      }
      batcher.flushRows();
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
