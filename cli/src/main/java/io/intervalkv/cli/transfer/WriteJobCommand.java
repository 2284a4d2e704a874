package io.intervalkv.cli.transfer;

import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that verifies files, and writes their rows into a cluster. */
abstract class WriteJobCommand implements Callable<Integer> {
  @Option(names = "--verify-only", description = "Check the input, without a cluster.")
  boolean isVerificationOnly;

  @Mixin TransferOptions options;

  abstract TransferResult verifyInput(TransferSettings settings)
      throws IOException, InterruptedException;

  abstract TransferResult writeRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException;

  abstract void abandonJob(Database database, TransferSettings settings)
      throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(isVerificationOnly);
    if (isVerificationOnly) {
      return options.printResult("VALID", verifyInput(settings));
    }
    try (Database database = options.clientOptions.connect()) {
      if (options.isAbandoned) {
        abandonJob(database, settings);
        return options.printAbandoned();
      }
      return options.printResult("COMPLETE", writeRows(database, settings));
    }
  }
}
