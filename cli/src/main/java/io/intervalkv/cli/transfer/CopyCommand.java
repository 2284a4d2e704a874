package io.intervalkv.cli.transfer;

import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.client.Database;
import io.intervalkv.protocol.ArgumentChecks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that copies a pinned snapshot into files. */
abstract class CopyCommand implements Callable<Integer> {
  @Mixin TransferOptions options;

  @Option(
      names = "--pin-seconds",
      paramLabel = "N",
      description = "How long an interrupted run stays resumable. Default: ${DEFAULT-VALUE}.")
  int pinSeconds = 900;

  abstract TransferResult copyRows(
      Database database, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException;

  abstract void abandonCopy(Supplier<Database> connector, TransferSettings settings)
      throws IOException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TransferSettings settings = options.createSettings(/* isVerificationOnly= */ false);
    ArgumentChecks.checkRange("--pin-seconds", pinSeconds, 10, 86_400);
    if (options.isAbandoned) {
      abandonCopy(options.clientOptions::connect, settings);
      return options.printAbandoned();
    }
    try (Database database = options.clientOptions.connect()) {
      return options.printResult(
          "COMPLETE", copyRows(database, Duration.ofSeconds(pinSeconds), settings));
    }
  }
}
