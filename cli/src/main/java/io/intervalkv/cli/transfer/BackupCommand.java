package io.intervalkv.cli.transfer;

import io.intervalkv.backup.Backup;
import io.intervalkv.backup.ContinuousBackup;
import io.intervalkv.backup.ObjectStore;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    sortOptions = false,
    description =
        "Copy all rows of a running cluster, at one version, into a directory or a bucket.")
public final class BackupCommand extends CopyCommand {
  @Parameters(
      paramLabel = "TARGET",
      description = "A directory or an s3:// URL. It must be absent or empty.")
  String location;

  @Mixin MachineOptions machine;

  @Mixin ContinuousOptions continuous;

  @Override
  public Integer call() throws IOException, InterruptedException {
    continuous.checkFlags();
    return super.call();
  }

  @Override
  TransferResult copyRows(Database database, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    TransferSettings sharedSettings = settings.withMachine(machine.createShare());
    try (ObjectStore store = ObjectStore.openStore(location, settings)) {
      if (continuous.isContinuous) {
        continuous.runBackup(
            new ContinuousBackup(database, store, sharedSettings),
            pinDuration,
            options.clientOptions.getConnectString());
        throw new IllegalStateException("the continuous backup has ended without a failure");
      }
      return Backup.createBackup(database, store, pinDuration, sharedSettings);
    }
  }

  @Override
  void abandonCopy(Supplier<Database> connector, TransferSettings settings) {
    try (ObjectStore store = ObjectStore.openStore(location, settings)) {
      Backup.abandonBackup(connector, store, settings.log());
    }
  }
}
