package io.intervalkv.backup;

import com.google.gson.JsonPrimitive;
import io.intervalkv.client.Change;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows as JSON Lines. A byte string is text if it is printable UTF-8, or else Base64. The
 * output is built as bytes, because a page in a {@code StringWriter} needs three more copies.
 */
public final class JsonLineEncoder {
  private static final int LINE_OVERHEAD_BYTES = 80;

  private JsonLineEncoder() {}

  static ByteBuffer encodeRows(List<Row> rows) {
    BinaryWriter output =
        new BinaryWriter((int) Row.sumSizeBytes(rows) / 3 * 4 + LINE_OVERHEAD_BYTES * rows.size());
    for (Row row : rows) {
      writeRawText(output, "{");
      writeRow(output, row.key(), row.value(), row.expiryTime());
    }
    return ByteBuffer.wrap(output.getBuffer(), 0, output.getSize());
  }

  /** Encodes each change like a row, with its version. */
  public static byte[] encodeChanges(List<Change> changes) {
    BinaryWriter output = new BinaryWriter();
    for (Change change : changes) {
      writeRawText(output, "{\"version\":" + change.version() + ",");
      writeRow(output, change.key(), change.value(), change.expiryTime());
    }
    return output.toByteArray();
  }

  /** Writes the remaining fields of a line, and ends it. */
  private static void writeRow(
      BinaryWriter output, Key key, @Nullable Value value, @Nullable Instant expiryTime) {
    writeRawText(output, "\"namespace\":");
    writeString(output, key.getNamespace());
    writeField(output, "partition", key.getPartition());
    byte[] sort = key.getSort();
    if (sort.length > 0) {
      writeField(output, "sort", sort);
    }
    switch (value) {
      case null -> writeRawText(output, ",\"deleted\":true");
      case Value.Bytes(byte[] bytes) -> writeField(output, "value", bytes);
      case Value.Counter(long counter) -> writeRawText(output, ",\"counter\":" + counter);
    }
    if (expiryTime != null) {
      writeRawText(output, ",\"expiry_time\":\"" + expiryTime + "\"");
    }
    writeRawText(output, "}\n");
  }

  private static void writeField(BinaryWriter output, String name, byte[] bytes) {
    String text = decodeText(bytes);
    writeRawText(output, ",\"" + name + (text != null ? "\":" : "_base64\":\""));
    if (text != null) {
      writeString(output, text);
    } else {
      byte[] base64 = Base64.getEncoder().encode(bytes);
      output.writeRawBytes(base64, 0, base64.length);
      output.writeByte('"');
    }
  }

  private static void writeString(BinaryWriter output, String text) {
    writeRawText(output, new JsonPrimitive(text).toString());
  }

  private static void writeRawText(BinaryWriter output, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeRawBytes(bytes, 0, bytes.length);
  }

  /** Returns null unless {@code bytes} are UTF-8 without unusual control characters. */
  private static @Nullable String decodeText(byte[] bytes) {
    for (byte value : bytes) {
      if (value >= 0 && value < ' ' && value != '\t' && value != '\n' && value != '\r') {
        return null;
      }
    }
    String text = new String(bytes, StandardCharsets.UTF_8);
    return Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes) ? text : null;
  }
}
