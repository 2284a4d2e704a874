package io.intervalkv.cli.transfer;

import com.google.gson.JsonObject;
import io.intervalkv.backup.TransferResult;
import io.intervalkv.backup.TransferSettings;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The flags and the output that {@code backup}, {@code restore}, {@code export} and {@code import}
 * share.
 */
final class TransferOptions {
  @Mixin ClientOptions clientOptions;

  @Option(names = "--resume", description = "Continue an interrupted run.")
  boolean isResumeAllowed;

  @Option(names = "--abandon", description = "Only discard the progress of an interrupted run.")
  boolean isAbandoned;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
  int parallelism = 8;

  @Option(
      names = "--max-rows-per-second",
      paramLabel = "N",
      description = "Default: proportional to the node count.")
  @Nullable Double maxRowsPerSecond;

  @Option(
      names = "--max-mib-per-second",
      paramLabel = "N",
      description = "Default: proportional to the node count.")
  @Nullable Double maxMibPerSecond;

  @Option(
      names = "--unthrottled",
      description = "Remove the default rate limits, for a cluster without other load.")
  boolean isUnthrottled;

  @Option(
      names = "--retry-seconds",
      paramLabel = "N",
      description =
          "How long to repeat a request to an unavailable shard. Default: ${DEFAULT-VALUE}.")
  int retrySeconds = 60;

  private final long startNanos = System.nanoTime();

  /**
   * @param isVerificationOnly the value of the command's {@code --verify-only}, if it has one
   */
  TransferSettings createSettings(boolean isVerificationOnly) {
    if (isAbandoned && (isResumeAllowed || isVerificationOnly)) {
      throw new IllegalArgumentException("--abandon excludes --resume and --verify-only");
    }
    return new TransferSettings(
        parallelism,
        selectRate(maxRowsPerSecond),
        selectRate(maxMibPerSecond),
        isResumeAllowed,
        Duration.ofSeconds(retrySeconds),
        line -> System.err.println(line.replaceAll("\\p{Cc}+", " ")));
  }

  private @Nullable Double selectRate(@Nullable Double rate) {
    return rate == null && isUnthrottled ? Double.valueOf(Double.POSITIVE_INFINITY) : rate;
  }

  /** Prints the result of a complete operation, and returns the exit code. */
  int printResult(String status, TransferResult result) {
    JsonObject fields = new JsonObject();
    fields.addProperty("row_count", result.rowCount());
    fields.addProperty("byte_count", result.byteCount());
    if (result.version() != null) {
      fields.addProperty("version", result.version());
    }
    fields.addProperty("seconds", Math.round((System.nanoTime() - startNanos) / 1e7) / 100.0);
    return printFields(status, fields);
  }

  int printAbandoned() {
    return printFields("ABANDONED", new JsonObject());
  }

  private int printFields(String status, JsonObject fields) {
    if (clientOptions.isJson) {
      fields.addProperty("status", status);
      ClientOptions.printJson(fields);
    } else {
      StringBuilder text = new StringBuilder(status);
      fields
          .asMap()
          .forEach((name, value) -> text.append(' ').append(name).append('=').append(value));
      System.out.println(text);
    }
    return ExitCode.SUCCESS;
  }
}
