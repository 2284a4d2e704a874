package io.intervalkv.cli.transfer;

import io.intervalkv.backup.BackupExport;
import io.intervalkv.backup.Export;
import io.intervalkv.backup.ObjectStore;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    sortOptions = false,
    description = "Write rows, at one version, to a JSON Lines file.")
public final class ExportCommand extends CopyCommand {
  @Parameters(paramLabel = "FILE", description = "Must not exist.")
  Path file;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "May be repeated. Default: all that are not reserved.")
  List<String> namespaces = new ArrayList<>();

  @Option(
      names = "--from-backup",
      paramLabel = "SOURCE",
      description = "Read this directory or s3:// URL instead of a cluster.")
  @Nullable String backupLocation;

  @Option(
      names = "--partition",
      paramLabel = "KEY",
      description = "With --from-backup: only the rows of this partition key. May be repeated.")
  List<String> partitions = new ArrayList<>();

  @Mixin SourceOptions source;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file.toString().equals("-")) {
      throw new IllegalArgumentException(
          "FILE cannot be stdout, where an interrupted export would look complete");
    }
    if (backupLocation != null) {
      return options.printResult("COMPLETE", exportBackup(backupLocation));
    }
    if (source.timeText != null || !partitions.isEmpty()) {
      throw new IllegalArgumentException("--at and --partition need --from-backup");
    }
    return super.call();
  }

  private TransferResult exportBackup(String location) throws IOException, InterruptedException {
    if (options.isResumeAllowed || options.isAbandoned) {
      throw new IllegalArgumentException(
          "--from-backup keeps no progress, and so excludes --resume and --abandon");
    }
    for (String namespace : namespaces) {
      if (Key.of("").withNamespace(namespace).isInReservedNamespace()) {
        throw new IllegalArgumentException("--namespace " + namespace + " is reserved");
      }
    }
    Set<ByteBuffer> partitionKeys =
        partitions.stream()
            .map(partition -> ByteBuffer.wrap(Key.of(partition).getPartition()))
            .collect(Collectors.toSet());
    TransferSettings settings = options.createSettings(/* isVerificationOnly= */ false);
    try (ObjectStore store = ObjectStore.openStore(location, settings)) {
      return BackupExport.exportRows(
          source.createSource(store),
          file,
          key ->
              (namespaces.isEmpty() || namespaces.contains(key.getNamespace()))
                  && (partitions.isEmpty()
                      || partitionKeys.contains(ByteBuffer.wrap(key.getPartition()))),
          settings);
    }
  }

  @Override
  TransferResult copyRows(Database database, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    return Export.exportRows(database, file, namespaces, pinDuration, settings);
  }

  @Override
  void abandonCopy(Supplier<Database> connector, TransferSettings settings) throws IOException {
    Export.abandonExport(connector, file, settings.log());
  }
}
