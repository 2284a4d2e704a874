package io.intervalkv.cli;

import io.intervalkv.backup.Export;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    sortOptions = false,
    description = "Write rows, at one version, to a JSON Lines file.")
final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Must not exist.")
  Path file;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "May be repeated. Default: all that are not reserved.")
  List<String> namespaces = new ArrayList<>();

  @Mixin TransferOptions options;
  @Mixin TransferOptions.PinOptions pinOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(/* isVerificationOnly= */ false);
    Duration pinDuration = pinOptions.getDuration();
    if (file.toString().equals("-")) {
      throw new IllegalArgumentException(
          "FILE cannot be stdout, where an interrupted export would look complete");
    }
    if (options.isAbandoned) {
      Export.abandonExport(options.clientOptions::connect, file, settings.log());
      return options.printAbandoned();
    }
    try (Database database = options.clientOptions.connect()) {
      return options.printResult(
          "COMPLETE", Export.exportRows(database, file, namespaces, pinDuration, settings));
    }
  }
}
