package io.intervalkv.verification.history;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import com.google.gson.stream.JsonReader;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.StringReader;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A record is a gzip file of JSON lines. Each line is {@code {"EventType":{fields}}}. */
public final class RecordFormat {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final Gson GSON = new Gson();
  private static final Map<String, Class<?>> EVENT_TYPES =
      Arrays.stream(Event.class.getPermittedSubclasses())
          .collect(Collectors.toMap(Class::getSimpleName, type -> type));

  private RecordFormat() {}

  public static String formatEvent(Event event) {
    return GSON.toJson(Map.of(event.getClass().getSimpleName(), event));
  }

  /** Parses the result of {@link #formatEvent}. */
  public static Event parseEvent(String line) throws IOException {
    try (JsonReader reader = new JsonReader(new StringReader(line))) {
      reader.beginObject();
      String typeName = reader.nextName();
      Class<?> type = EVENT_TYPES.get(typeName);
      if (type == null) {
        throw new IOException("unknown event type " + GSON.toJson(typeName));
      }
      return GSON.fromJson(reader, type);
    } catch (JsonParseException | IllegalStateException exception) {
      throw new IOException("malformed event: " + exception.getMessage(), exception);
    }
  }

  /** Creates or replaces {@code file}. What has been flushed is readable even after a crash. */
  public static Writer createWriter(Path file) throws IOException {
    return new BufferedWriter(
        new OutputStreamWriter(
            new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES, true),
            StandardCharsets.UTF_8),
        BUFFER_BYTES);
  }

  /** Returns the events of {@code file}. A truncated file yields those before the truncation. */
  public static List<Event> readEvents(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES),
                StandardCharsets.UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        events.add(parseEvent(line));
      }
      return events;
    } catch (EOFException truncation) {
      return events;
    } catch (IOException exception) {
      throw new IOException(
          "cannot read line " + (events.size() + 1) + " of the record " + file + ": " + exception,
          exception);
    }
  }
}
