package io.intervalkv.cli.transfer;

import io.intervalkv.backup.BackupSource;
import io.intervalkv.backup.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select one state of a continuous backup. */
final class SourceOptions {
  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "A time of a continuous backup, such as 2027-01-07T14:30:00Z. Default: its latest one.")
  @Nullable String timeText;

  @Option(
      names = "--temporary-directory",
      paramLabel = "D",
      description =
          "Needs space for the rows that a continuous backup has changed. Default: ${DEFAULT-VALUE}.")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  BackupSource createSource(ObjectStore store) {
    if (!Files.isDirectory(temporaryDirectory)) {
      throw new IllegalArgumentException(
          "--temporary-directory " + temporaryDirectory + " is not a directory");
    }
    return new BackupSource(store, parseTime(), temporaryDirectory);
  }

  /** RFC 3339 also permits a space before the hour, which {@code date --rfc-3339} prints. */
  @Nullable Instant parseTime() {
    try {
      return timeText == null ? null : OffsetDateTime.parse(timeText.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "--at needs an RFC 3339 time with an offset, such as 2027-01-07T14:30:00Z, but got "
              + timeText,
          exception);
    }
  }
}
