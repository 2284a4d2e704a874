package io.intervalkv.cli;

import io.intervalkv.backup.Import;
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
    name = "import",
    sortOptions = false,
    description = "Check all lines of a JSON Lines file, and then write its rows.")
final class ImportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "UTF-8, with one object per line, as 'export' writes it.")
  Path file;

  @Option(names = "--verify-only", description = "Check the file, without a cluster.")
  boolean isVerificationOnly;

  @Mixin TransferOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(isVerificationOnly);
    if (isVerificationOnly) {
      return options.printResult("VALID", Import.verifyFile(file, settings));
    }
    try (Database database = options.clientOptions.connect()) {
      if (options.isAbandoned) {
        Import.abandonImport(database, file, settings);
        return options.printAbandoned();
      }
      return options.printResult("COMPLETE", Import.importRows(database, file, settings));
    }
  }
}
