package io.intervalkv.backup;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes one line of an import. It refuses whatever it would have to guess or to drop. */
final class JsonLineDecoder {
  /** Holds the largest row with every byte as a 6-character escape. */
  static final int MAX_LINE_BYTES = 25 << 20;

  private static final List<String> FIELD_NAMES =
      List.of(
          "namespace",
          "partition",
          "partition_base64",
          "sort",
          "sort_base64",
          "value",
          "value_base64",
          "counter",
          "expiry_time");
  private static final Pattern COLUMN = Pattern.compile(" at line 1 column (\\d+)");

  /** Data frames write integers as floating-point numbers, which round none of up to 15 digits. */
  private static final Pattern EXACT_FLOAT = Pattern.compile("(-?\\d{1,15})\\.0+");

  private static final int MAX_QUOTED_LENGTH = 40;

  private JsonLineDecoder() {}

  /**
   * Returns null for a blank line. The parser skips a byte order mark and a carriage return.
   *
   * @throws IllegalArgumentException if the line is invalid; the message contains no value
   */
  static @Nullable Row decodeLine(byte[] bytes, int offset, int length) {
    if (length > MAX_LINE_BYTES) {
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    String line = new String(bytes, offset, length, StandardCharsets.UTF_8);
    if (line.indexOf('\uFFFD') >= 0) {
      checkEncoding(ByteBuffer.wrap(bytes, offset, length));
    }
    if (line.isBlank() || (line.charAt(0) == '\uFEFF' && line.substring(1).isBlank())) {
      return null;
    }
    Map<String, @Nullable String> fields = parseFields(line);
    byte[] partition = decodeBytes(fields, "partition", "partition_base64");
    if (partition == null) {
      throw new IllegalArgumentException(
          "the field \"partition\" or \"partition_base64\" is missing");
    }
    Key key =
        Key.of(
            Objects.requireNonNullElse(fields.get("namespace"), Key.DEFAULT_NAMESPACE),
            partition,
            Objects.requireNonNullElse(decodeBytes(fields, "sort", "sort_base64"), new byte[0]));
    if (key.isInReservedNamespace()) {
      throw new IllegalArgumentException(
          "namespaces that start with \"" + Key.RESERVED_NAMESPACE_PREFIX + "\" are reserved");
    }
    Value value = decodeValue(fields);
    String expiryText = fields.get("expiry_time");
    if (expiryText != null && value instanceof Value.Counter) {
      throw new IllegalArgumentException("a counter cannot have the field \"expiry_time\"");
    }
    return new Row(key, value, expiryText == null ? null : parseExpiryTime(expiryText));
  }

  private static Instant parseExpiryTime(String text) {
    try {
      Instant time = OffsetDateTime.parse(text).toInstant();
      long micros = VersionTimes.convertToVersion(time.plusNanos(999));
      ArgumentChecks.checkRange("expiry_time", micros, 1, TaggedValues.MAX_EXPIRY_MICROS);
      return VersionTimes.convertToTime(micros);
    } catch (DateTimeException | IllegalArgumentException _) {
      // The cause would quote the text, which can have any length.
      throw new IllegalArgumentException(
          "the field \"expiry_time\" must be an RFC 3339 time in the years 1970 to 9999");
    }
  }

  private static void checkEncoding(ByteBuffer line) {
    try {
      StandardCharsets.UTF_8.newDecoder().decode(line);
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(
          "the line is not UTF-8; save the file as UTF-8", exception);
    }
  }

  private static Map<String, @Nullable String> parseFields(String line) {
    Map<String, @Nullable String> fields = new HashMap<>();
    JsonReader reader = new JsonReader(new StringReader(line));
    reader.setStrictness(Strictness.STRICT);
    try {
      if (reader.peek() != JsonToken.BEGIN_OBJECT) {
        throw new IllegalArgumentException(
            "the line is not a JSON object"
                + (reader.peek() == JsonToken.BEGIN_ARRAY
                    ? "; convert a JSON array to one object per line, such as with jq -c '.[]'"
                    : ""));
      }
      reader.beginObject();
      while (reader.hasNext()) {
        String name = reader.nextName();
        if (!FIELD_NAMES.contains(name)) {
          throw new IllegalArgumentException(
              "the field \"%s\" is not one of %s"
                  .formatted(
                      name.substring(0, Math.min(name.length(), MAX_QUOTED_LENGTH)), FIELD_NAMES));
        }
        if (fields.containsKey(name)) {
          throw new IllegalArgumentException("the field \"" + name + "\" occurs twice");
        }
        fields.put(name, readField(reader, name));
      }
      reader.endObject();
      var _ = reader.peek(); // In strict mode, this throws unless the line ends here.
      return fields;
    } catch (IOException exception) {
      // The parser's own message gives advice about its Java API.
      String message = String.valueOf(exception.getMessage());
      Matcher column = COLUMN.matcher(message);
      throw new IllegalArgumentException(
          (message.contains("surrogate")
                  ? "a string has an unpaired surrogate"
                  : describeSyntaxError(line))
              + (column.find() ? ", near column " + column.group(1) : ""),
          exception);
    }
  }

  private static String describeSyntaxError(String line) {
    if (line.indexOf('\0') >= 0) {
      return "the line has a zero byte; save a UTF-16 file as UTF-8";
    }
    return line.contains("}\r{")
        ? "the line has several objects, because a carriage return alone does not end a line"
        : "the line is not exactly one JSON object";
  }

  private static @Nullable String readField(JsonReader reader, String name) throws IOException {
    JsonToken token = reader.peek();
    if (token == JsonToken.NULL) {
      reader.nextNull();
      return null;
    }
    boolean isCounter = name.equals("counter");
    if (token != JsonToken.STRING && !(isCounter && token == JsonToken.NUMBER)) {
      throw new IllegalArgumentException(
          "the field \"" + name + "\" must be " + (isCounter ? "an integer" : "a string"));
    }
    return reader.nextString();
  }

  private static Value decodeValue(Map<String, @Nullable String> fields) {
    byte[] bytes = decodeBytes(fields, "value", "value_base64");
    String counter = fields.get("counter");
    if (bytes != null && counter == null) {
      Limits.checkLimit("value size in bytes", bytes.length, Limits.MAX_VALUE_BYTES);
      return new Value.Bytes(bytes);
    }
    if (bytes != null || counter == null) {
      throw new IllegalArgumentException(
          "the line needs exactly one of the fields \"value\", \"value_base64\" and \"counter\"");
    }
    try {
      Matcher exactFloat = EXACT_FLOAT.matcher(counter);
      return new Value.Counter(
          Long.parseLong(exactFloat.matches() ? exactFloat.group(1) : counter));
    } catch (NumberFormatException _) {
      // The cause would quote the value.
      throw new IllegalArgumentException(
          "the field \"counter\" must be a signed 64-bit integer without a fraction or an exponent");
    }
  }

  private static byte @Nullable [] decodeBytes(
      Map<String, @Nullable String> fields, String textName, String base64Name) {
    String text = fields.get(textName);
    String base64 = fields.get(base64Name);
    if (base64 == null) {
      return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }
    if (text != null) {
      throw new IllegalArgumentException(
          "the fields \"%s\" and \"%s\" exclude each other".formatted(textName, base64Name));
    }
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "the field \"" + base64Name + "\" is not Base64: " + exception.getMessage(), exception);
    }
  }
}
