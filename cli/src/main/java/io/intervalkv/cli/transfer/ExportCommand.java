package io.intervalkv.cli.transfer;

import io.intervalkv.backup.Export;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file.toString().equals("-")) {
      throw new IllegalArgumentException(
          "FILE cannot be stdout, where an interrupted export would look complete");
    }
    return super.call();
  }

  @Override
  TransferResult copyRows(Database database, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    return Export.exportRows(database, file, namespaces, pinDuration, settings);
  }

  @Override
  void abandonCopy(Supplier<Database> connector, Consumer<String> log) throws IOException {
    Export.abandonExport(connector, file, log);
  }
}
