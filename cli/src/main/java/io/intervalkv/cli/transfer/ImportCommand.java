package io.intervalkv.cli.transfer;

import io.intervalkv.backup.ExistingRowPolicy;
import io.intervalkv.backup.Import;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    sortOptions = false,
    description = "Check all lines of a JSON Lines file, and then write its rows.")
public final class ImportCommand extends WriteJobCommand {
  @Parameters(
      paramLabel = "FILE",
      description = "UTF-8, with one object per line, as 'export' writes it.")
  Path file;

  @ArgGroup @Nullable PolicyOptions policyOptions;

  static final class PolicyOptions {
    @Option(
        names = "--overwrite",
        description =
            "Replace the rows that have another value than in FILE. By default such a row is an error.")
    boolean isOverwriting;

    @Option(names = "--skip-existing", description = "Keep those rows, and import the others.")
    boolean isSkipping;
  }

  private ExistingRowPolicy selectPolicy() {
    if (policyOptions != null && policyOptions.isOverwriting) {
      return ExistingRowPolicy.OVERWRITE;
    }
    return policyOptions != null && policyOptions.isSkipping
        ? ExistingRowPolicy.SKIP
        : ExistingRowPolicy.REFUSE;
  }

  @Override
  TransferResult verifyInput(TransferSettings settings) throws IOException, InterruptedException {
    return Import.verifyFile(file, settings);
  }

  @Override
  TransferResult writeRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    return Import.importRows(database, file, selectPolicy(), settings);
  }

  @Override
  void abandonJob(Database database, TransferSettings settings) throws InterruptedException {
    Import.abandonImport(database, file, settings);
  }
}
