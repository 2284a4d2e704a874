package io.intervalkv.cli;

import io.intervalkv.backup.BackupReader;
import io.intervalkv.backup.Restore;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    sortOptions = false,
    description = "Verify a backup, and write it into an empty cluster with any shard count.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", description = "The output of 'backup'. It is only read.")
  Path directory;

  @Option(names = "--verify-only", description = "Check the backup, without a cluster.")
  boolean isVerificationOnly;

  @Option(
      names = "--overwrite",
      description =
          "Accept a cluster that holds rows. Keys that the backup lacks keep their values.")
  boolean isOverwriteAllowed;

  @Mixin TransferOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(isVerificationOnly);
    if (isVerificationOnly) {
      return options.printResult("VALID", BackupReader.verifyBackup(directory, settings));
    }
    try (Database database = options.clientOptions.connect()) {
      if (options.isAbandoned) {
        Restore.abandonRestore(database, directory, settings);
        return options.printAbandoned();
      }
      return options.printResult(
          "COMPLETE", Restore.restoreBackup(database, directory, isOverwriteAllowed, settings));
    }
  }
}
