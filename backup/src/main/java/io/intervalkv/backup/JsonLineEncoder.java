package io.intervalkv.backup;

import com.google.gson.stream.JsonWriter;
import io.intervalkv.client.Value;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes rows as JSON Lines. A byte string is text if it is printable UTF-8, or else Base64. */
final class JsonLineEncoder {
  private JsonLineEncoder() {}

  static ByteBuffer encodeRows(List<Row> rows) throws IOException {
    StringWriter text = new StringWriter();
    for (Row row : rows) {
      JsonWriter writer = new JsonWriter(text).beginObject();
      writer.name("namespace").value(row.key().getNamespace());
      writeBytes(writer, "partition", row.key().getPartition());
      if (row.key().getSort().length > 0) {
        writeBytes(writer, "sort", row.key().getSort());
      }
      switch (row.value()) {
        case Value.Bytes(byte[] bytes) -> writeBytes(writer, "value", bytes);
        case Value.Counter(long counter) -> writer.name("counter").value(counter);
      }
      writer.endObject();
      text.write('\n');
    }
    return ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static void writeBytes(JsonWriter writer, String name, byte[] bytes) throws IOException {
    String text = decodeText(bytes);
    if (text != null) {
      writer.name(name).value(text);
    } else {
      writer.name(name + "_base64").value(Base64.getEncoder().encodeToString(bytes));
    }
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
