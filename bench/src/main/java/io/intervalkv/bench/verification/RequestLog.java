package io.intervalkv.bench.verification;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** One client process's file of length-prefixed {@link LoggedRequest}s. Thread-safe. */
public final class RequestLog implements AutoCloseable {
  /** An append that passes this size waits for the disk, which bounds the buffer. */
  private static final int MAX_BUFFER_BYTES = 64 << 20;

  private final OutputStream output;
  private final Object flushLock = new Object();
  private BinaryWriter activeBuffer = new BinaryWriter();
  private BinaryWriter spareBuffer = new BinaryWriter();

  public RequestLog(OutputStream output) {
    this.output = output;
  }

  /** Only buffers the entry, so that the disk does not delay the client's event loop. */
  public void append(LoggedRequest entry) {
    boolean isFull;
    synchronized (this) {
      int lengthOffset = activeBuffer.getSize();
      activeBuffer.writeInt(0);
      entry.encode(activeBuffer);
      activeBuffer.setInt(lengthOffset, activeBuffer.getSize() - lengthOffset - Integer.BYTES);
      isFull = activeBuffer.getSize() > MAX_BUFFER_BYTES;
    }
    if (isFull) {
      flush();
    }
  }

  /** Passes all appended entries to the operating system, where they survive a SIGKILL. */
  public void flush() {
    synchronized (flushLock) {
      BinaryWriter fullBuffer;
      synchronized (this) {
        fullBuffer = activeBuffer;
        activeBuffer = spareBuffer;
      }
      spareBuffer = fullBuffer;
      try {
        output.write(fullBuffer.getBuffer(), 0, fullBuffer.getSize());
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot write the request log: " + exception, exception);
      }
      fullBuffer.clear();
    }
  }

  @Override
  public void close() throws IOException {
    flush();
    output.close();
  }

  /**
   * Reads a log. A partial last entry is ignored: its writer was killed before {@link #flush}
   * returned, and so before it began the commit that the entry announces.
   */
  public static void readEntries(InputStream file, Consumer<LoggedRequest> consumer)
      throws IOException {
    try (DataInputStream input = new DataInputStream(new BufferedInputStream(file, 1 << 16))) {
      while (true) {
        byte[] bytes;
        try {
          bytes = new byte[input.readInt()];
          input.readFully(bytes);
        } catch (EOFException endOfLog) {
          return;
        }
        consumer.accept(LoggedRequest.decode(new BinaryReader(bytes)));
      }
    }
  }
}
