package io.intervalkv.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Decodes chunks of a JSON Lines file in parallel, and delivers the lines in their order. */
final class JsonLinesReader {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_PENDING_BYTES = 32 << 20;

  /** Called on the reading thread. Line numbers start at 1, and count blank lines. */
  interface LineVisitor {
    void visitRow(long lineNumber, Row row) throws IOException, InterruptedException;

    void visitError(long lineNumber, String message);
  }

  /** Has a row, an error, or neither if it is blank. */
  private record Line(@Nullable Row row, @Nullable String error) {}

  private record Chunk(byte[] bytes, int length) {}

  private record PendingChunk(int byteCount, Future<List<Line>> lines) {}

  private final Path file;
  private final LongConsumer checksumListener;
  private final CRC32C checksum = new CRC32C();
  private final AtomicLong visitedByteCount = new AtomicLong();
  private byte[] remainder = {};
  private long byteCount;
  private long lineNumber;

  /**
   * An instance reads the file once.
   *
   * @param checksumListener gets the checksum of all bytes so far, before the lines that end in
   *     them are visited. It may throw.
   */
  JsonLinesReader(Path file, LongConsumer checksumListener) {
    this.file = file;
    this.checksumListener = checksumListener;
  }

  long getVisitedByteCount() {
    return visitedByteCount.get();
  }

  /** Returns the size and the checksum of the content. */
  String visitLines(int threadCount, LineVisitor visitor) throws IOException, InterruptedException {
    Queue<PendingChunk> chunks = new ArrayDeque<>();
    long pendingBytes = 0;
    try (InputStream input = Files.newInputStream(file);
        WorkerPool pool = new WorkerPool(threadCount)) {
      for (Chunk next = readChunk(input); next.length() > 0; next = readChunk(input)) {
        Chunk chunk = next;
        checksumListener.accept(checksum.getValue());
        chunks.add(new PendingChunk(chunk.length(), pool.submitCall(() -> decodeChunk(chunk))));
        pendingBytes += chunk.length();
        while (chunks.size() > 2 * threadCount || pendingBytes > MAX_PENDING_BYTES) {
          pendingBytes -= visitChunk(chunks.remove(), visitor);
        }
      }
      while (!chunks.isEmpty()) {
        visitChunk(chunks.remove(), visitor);
      }
    }
    return "%d bytes with CRC-32C %08x".formatted(byteCount, checksum.getValue());
  }

  /** Returns whole lines, or no bytes at the end. An oversized line is cut, but stays oversized. */
  private Chunk readChunk(InputStream input) throws IOException {
    int maxKeptBytes = JsonLineDecoder.MAX_LINE_BYTES + 1;
    byte[] buffer = Arrays.copyOf(remainder, remainder.length + CHUNK_BYTES);
    int start = remainder.length;
    while (true) {
      int readCount = input.readNBytes(buffer, start, CHUNK_BYTES);
      checksum.update(buffer, start, readCount);
      byteCount += readCount;
      int length = start + readCount;
      int end = length;
      while (readCount == CHUNK_BYTES && end > start && buffer[end - 1] != '\n') {
        end--;
      }
      if (end > start || readCount == 0) {
        remainder = Arrays.copyOfRange(buffer, end, length);
        return new Chunk(buffer, end);
      }
      start = Math.min(length, maxKeptBytes);
      if (buffer.length < start + CHUNK_BYTES) {
        buffer = Arrays.copyOf(buffer, Math.min(2 * start, maxKeptBytes) + CHUNK_BYTES);
      }
    }
  }

  private static List<Line> decodeChunk(Chunk chunk) {
    byte[] bytes = chunk.bytes();
    int length = chunk.length();
    List<Line> lines = new ArrayList<>();
    // Has one character per byte, and a vectorized search.
    String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
    for (int start = 0; start < length; ) {
      int newlineIndex = text.indexOf('\n', start);
      int end = newlineIndex < 0 ? length : newlineIndex;
      try {
        lines.add(new Line(JsonLineDecoder.decodeLine(bytes, start, end - start), null));
      } catch (IllegalArgumentException exception) {
        lines.add(new Line(null, exception.getMessage()));
      }
      start = end + 1;
    }
    return lines;
  }

  private int visitChunk(PendingChunk chunk, LineVisitor visitor)
      throws IOException, InterruptedException {
    for (Line line : WorkerPool.awaitResult(chunk.lines())) {
      lineNumber++;
      if (line.row() != null) {
        visitor.visitRow(lineNumber, line.row());
      } else if (line.error() != null) {
        visitor.visitError(lineNumber, line.error());
      }
    }
    visitedByteCount.addAndGet(chunk.byteCount());
    return chunk.byteCount();
  }
}
