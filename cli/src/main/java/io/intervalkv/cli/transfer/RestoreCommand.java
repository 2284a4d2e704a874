package io.intervalkv.cli.transfer;

import io.intervalkv.backup.BackupReader;
import io.intervalkv.backup.Restore;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    sortOptions = false,
    description = "Verify a backup, and write it into an empty cluster with any shard count.")
public final class RestoreCommand extends WriteJobCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "The output of 'backup'. It is only read.")
  Path directory;

  @Override
  TransferResult verifyInput(TransferSettings settings) throws IOException, InterruptedException {
    return BackupReader.verifyBackup(directory, settings);
  }

  @Override
  TransferResult writeRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    return Restore.restoreBackup(database, directory, settings);
  }

  @Override
  void abandonJob(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    Restore.abandonRestore(database, settings);
  }
}
