package io.intervalkv.verification.load;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.verification.history.Attempt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses an export as docs/backup.md specifies it, without the product's own parser. */
record ExportFile(Path path) implements ClusterCopy {
  private static final Pattern COMPLETION_LINE = Pattern.compile("COMPLETE .* version=(\\d+) ");

  @Override
  public String getCreateCommand() {
    return Attempt.EXPORT;
  }

  @Override
  public String getLoadCommand() {
    return Attempt.IMPORT;
  }

  @Override
  public boolean isComplete() {
    return Files.exists(path);
  }

  @Override
  public boolean hasCheckpoint() {
    return Files.exists(Path.of(path + ".incomplete"));
  }

  /** The file does not hold its version, so a kill just before the last output line loses it. */
  @Override
  public OptionalLong readVersion(String commandOutput) {
    Matcher matcher = COMPLETION_LINE.matcher(commandOutput);
    return matcher.find()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  @Override
  public void visitRows(BiConsumer<Key, Value> visitor) throws IOException {
    try (Stream<String> lines = Files.lines(path)) {
      lines
          .map(line -> JsonParser.parseString(line).getAsJsonObject())
          .forEach(row -> visitor.accept(parseKey(row), parseValue(row)));
    }
  }

  private static Key parseKey(JsonObject row) {
    return Key.of(
        row.has("namespace") ? row.get("namespace").getAsString() : Key.DEFAULT_NAMESPACE,
        parseBytes(row, "partition"),
        parseBytes(row, "sort"));
  }

  private static Value parseValue(JsonObject row) {
    return row.has("counter")
        ? new Value.Counter(row.get("counter").getAsLong())
        : new Value.Bytes(parseBytes(row, "value"));
  }

  private static byte[] parseBytes(JsonObject row, String field) {
    if (row.has(field + "_base64")) {
      return Base64.getDecoder().decode(row.get(field + "_base64").getAsString());
    }
    return (row.has(field) ? row.get(field).getAsString() : "").getBytes(StandardCharsets.UTF_8);
  }
}
