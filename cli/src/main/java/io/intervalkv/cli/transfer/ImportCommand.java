package io.intervalkv.cli.transfer;

import io.intervalkv.backup.Import;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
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

  @Override
  TransferResult verifyInput(TransferSettings settings) throws IOException, InterruptedException {
    return Import.verifyFile(file, settings);
  }

  @Override
  TransferResult writeRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    return Import.importRows(database, file, settings);
  }

  @Override
  void abandonJob(Database database, TransferSettings settings) throws InterruptedException {
    Import.abandonImport(database, file, settings);
  }
}
