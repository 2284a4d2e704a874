package io.intervalkv.cli.transfer;

import io.intervalkv.backup.BackupReader;
import io.intervalkv.backup.ObjectStore;
import io.intervalkv.backup.Restore;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    sortOptions = false,
    description = "Verify a backup, and write it into an empty cluster with any shard count.")
public final class RestoreCommand extends WriteJobCommand {
  @Parameters(
      paramLabel = "SOURCE",
      description = "The directory or s3:// URL of a backup. It is only read.")
  String location;

  @Mixin SourceOptions source;
  @Mixin MachineOptions machine;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var _ = source.parseTime();
    return super.call();
  }

  @Override
  TransferResult verifyInput(TransferSettings settings) throws IOException, InterruptedException {
    if (machine.createShare().machineCount() > 1) {
      throw new IllegalArgumentException("--verify-only excludes --machine-count");
    }
    try (ObjectStore store = ObjectStore.openStore(location, settings)) {
      return BackupReader.verifyBackup(source.createSource(store), settings);
    }
  }

  @Override
  TransferResult writeRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    TransferSettings sharedSettings = settings.withMachine(machine.createShare());
    try (ObjectStore store = ObjectStore.openStore(location, settings)) {
      return Restore.restoreBackup(database, source.createSource(store), sharedSettings);
    }
  }

  @Override
  void abandonJob(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    Restore.abandonRestore(database, settings);
  }
}
