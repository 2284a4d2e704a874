package io.intervalkv.cli.transfer;

import io.intervalkv.backup.Backup;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    sortOptions = false,
    description = "Copy all rows of a running cluster, at one version, into a directory.")
public final class BackupCommand extends CopyCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "Must be absent or empty.")
  Path directory;

  @Override
  TransferResult copyRows(Database database, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    return Backup.createBackup(database, directory, pinDuration, settings);
  }

  @Override
  void abandonCopy(Supplier<Database> connector, Consumer<String> log) throws IOException {
    Backup.abandonBackup(connector, directory, log);
  }
}
