package io.intervalkv.bench.measurement;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import org.HdrHistogram.Histogram;

/** The one-line JSON form of the messages between the processes of a run. */
public final class JsonCodec {
  private static final Gson GSON =
      new GsonBuilder().registerTypeAdapter(Histogram.class, new HistogramAdapter()).create();

  private JsonCodec() {}

  public static String formatValue(Object value) {
    return GSON.toJson(value);
  }

  public static <T> T parseValue(String text, Class<T> type) {
    return GSON.fromJson(text, type);
  }
}
