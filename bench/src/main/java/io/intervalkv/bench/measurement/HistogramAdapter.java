package io.intervalkv.bench.measurement;

import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Represents a histogram in JSON by HdrHistogram's compressed encoding, in Base64. */
final class HistogramAdapter extends TypeAdapter<Histogram> {
  @Override
  public void write(JsonWriter writer, Histogram histogram) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    writer.value(Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  @Override
  public Histogram read(JsonReader reader) throws IOException {
    try {
      return Histogram.fromString(reader.nextString());
    } catch (DataFormatException exception) {
      throw new IOException("invalid histogram at " + reader.getPath(), exception);
    }
  }
}
