package io.intervalkv.cli.data;

import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", sortOptions = false, description = "Set the value of a key.")
public final class PutCommand implements Callable<Integer> {
  @Mixin KeyOptions keyOptions;

  @Parameters(index = "1", arity = "0..1", paramLabel = "V", description = "Value.")
  @Nullable String valueText;

  @Option(
      names = "--value-file",
      paramLabel = "FILE",
      description = "Take the value's raw bytes from a file, or from stdin if FILE is '-'.")
  @Nullable String valueFile;

  @Option(names = "--counter", description = "Store V, a decimal 64-bit integer, as a counter.")
  boolean isCounter;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "Delete the row this long after the commit. Not with --counter.")
  @Nullable Double ttlSeconds;

  @Mixin ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    Key key = keyOptions.createKey();
    if (ttlSeconds != null) {
      Duration ttl = parseTtl(ttlSeconds);
      byte[] value = readValue();
      Commits.commitWrites(clientOptions, transaction -> transaction.put(key, value, ttl));
    } else if (isCounter) {
      long counter = parseCounter();
      Commits.commitWrites(clientOptions, transaction -> transaction.putCounter(key, counter));
    } else {
      byte[] value = readValue();
      Commits.commitWrites(clientOptions, transaction -> transaction.put(key, value));
    }
    return ExitCode.SUCCESS;
  }

  private Duration parseTtl(double seconds) {
    if (isCounter) {
      throw new IllegalArgumentException("a counter cannot expire, so --ttl excludes --counter");
    }
    ArgumentChecks.checkRange("--ttl", seconds, 0.001, TaggedValues.MAX_TTL_MICROS / 1e6);
    return Duration.ofMillis((long) Math.ceil(seconds * 1000));
  }

  private long parseCounter() {
    if (valueText == null || valueFile != null) {
      throw new IllegalArgumentException(
          "put --counter needs the value V, and takes no --value-file");
    }
    try {
      return Long.parseLong(valueText);
    } catch (NumberFormatException _) {
      // The cause would quote the value.
      throw new IllegalArgumentException("V is not a decimal 64-bit integer");
    }
  }

  private byte[] readValue() throws IOException {
    if (valueText != null && valueFile == null) {
      return keyOptions.parseBytes("V", valueText);
    }
    if (valueText != null || valueFile == null) {
      throw new IllegalArgumentException("put needs either the value V or --value-file");
    }
    try (InputStream input =
        valueFile.equals("-") ? System.in : Files.newInputStream(Path.of(valueFile))) {
      byte[] value;
      try {
        value = input.readNBytes(Limits.MAX_VALUE_BYTES + 1);
      } catch (IOException exception) {
        throw new IOException(
            "cannot read --value-file " + valueFile + ": " + exception.getMessage(), exception);
      }
      if (value.length > Limits.MAX_VALUE_BYTES) {
        throw new IOException(
            "value size in --value-file exceeds the limit of " + Limits.MAX_VALUE_BYTES + " bytes");
      }
      return value;
    }
  }
}
