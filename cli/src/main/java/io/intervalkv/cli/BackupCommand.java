package io.intervalkv.cli;

import io.intervalkv.backup.Backup;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    sortOptions = false,
    description = "Copy all rows of a running cluster, at one version, into a directory.")
final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", description = "Must be absent or empty.")
  Path directory;

  @Mixin TransferOptions options;
  @Mixin TransferOptions.PinOptions pinOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(/* isVerificationOnly= */ false);
    Duration pinDuration = pinOptions.getDuration();
    if (options.isAbandoned) {
      Backup.abandonBackup(options.clientOptions::connect, directory, settings.log());
      return options.printAbandoned();
    }
    try (Database database = options.clientOptions.connect()) {
      return options.printResult(
          "COMPLETE", Backup.createBackup(database, directory, pinDuration, settings));
    }
  }
}
