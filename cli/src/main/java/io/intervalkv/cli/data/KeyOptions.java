package io.intervalkv.cli.data;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.ErrorReporter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a key, and the text form of keys and values. */
public final class KeyOptions {
  @Parameters(index = "0", paramLabel = "K", description = "Partition key.")
  String partition;

  @Option(names = "--sort", paramLabel = "KEY", description = "Sort key. Default: empty.")
  String sort = "";

  @Option(names = "--namespace", paramLabel = "NAME", description = "Namespace. Default: default.")
  String namespace = Key.DEFAULT_NAMESPACE;

  @Option(
      names = "--hex",
      description = "Read and print the partition key, the sort key and the value as hexadecimal.")
  boolean isHex;

  public Key createKey() {
    return Key.of(
        checkDecoded("--namespace", namespace),
        parseBytes("K", partition),
        parseBytes("--sort", sort));
  }

  byte[] parseBytes(String argumentName, String text) {
    if (!isHex) {
      return checkDecoded(argumentName, text).getBytes(StandardCharsets.UTF_8);
    }
    try {
      return HexFormat.of().parseHex(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          argumentName + " is not hexadecimal: " + exception.getMessage(), exception);
    }
  }

  /** Returns {@code value} as hexadecimal or as text. Never replaces bytes that are not UTF-8. */
  String formatValue(byte[] value) {
    if (isHex) {
      return HexFormat.of().formatHex(value);
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString();
    } catch (CharacterCodingException exception) {
      throw new IllegalStateException("a key or a value is not UTF-8 text; add --hex", exception);
    }
  }

  /** Returns a counter as a number, and a byte string like {@link #formatValue}. */
  JsonPrimitive createJsonValue(Value value) {
    return switch (value) {
      case Value.Counter(long counter) -> new JsonPrimitive(counter);
      case Value.Bytes(byte[] bytes) -> new JsonPrimitive(formatValue(bytes));
    };
  }

  /** The JVM replaces undecodable bytes of an argument, so distinct keys would collide. */
  public static String checkDecoded(String argumentName, String text) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          argumentName + " is not valid UTF-8 or contains U+FFFD; use --hex");
    }
    return text;
  }

  /** Reports an absent key and returns the exit code. */
  static int reportAbsentKey(ClientOptions options, Key key) {
    if (options.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("found", false);
      ClientOptions.printJson(fields);
    } else {
      ErrorReporter.printError("key " + key + " is absent");
    }
    return ExitCode.KEY_ABSENT;
  }
}
