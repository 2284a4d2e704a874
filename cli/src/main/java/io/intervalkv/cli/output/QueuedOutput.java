package io.intervalkv.cli.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A stream whose writes never block. Its own thread writes the lines to a channel. Lines that do
 * not fit the queue are dropped whole, and a notice later gives their count.
 */
final class QueuedOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final WritableByteChannel channel;
  private final ByteArrayOutputStream incompleteLine = new ByteArrayOutputStream();

  /** The first line stays until it is written. */
  private final Queue<byte[]> lines = new ArrayDeque<>();

  private int queuedBytes;
  private long droppedLineCount;

  private QueuedOutput(WritableByteChannel channel) {
    this.channel = channel;
  }

  static QueuedOutput startWriter(String threadName, WritableByteChannel channel) {
    QueuedOutput output = new QueuedOutput(channel);
    Thread.ofPlatform().daemon().name(threadName).start(output::writeLines);
    return output;
  }

  @Override
  public synchronized void write(int value) {
    incompleteLine.write(value);
    if (value != '\n' && incompleteLine.size() < MAX_QUEUED_BYTES) {
      return;
    }
    if (droppedLineCount > 0 || queuedBytes + incompleteLine.size() > MAX_QUEUED_BYTES) {
      droppedLineCount++;
    } else {
      addLine(incompleteLine.toByteArray());
    }
    incompleteLine.reset();
  }

  /** Waits until the complete lines are written, or until {@code deadlineNanos}. */
  synchronized void awaitWrites(long deadlineNanos) throws InterruptedException {
    while (!lines.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private synchronized void addLine(byte[] line) {
    lines.add(line);
    queuedBytes += line.length;
    notifyAll();
  }

  private synchronized byte[] awaitLine() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private synchronized void removeLine() {
    queuedBytes -= lines.remove().length;
    if (lines.isEmpty() && droppedLineCount > 0) {
      addLine(
          "intervalkv: %d lines were dropped while the output was blocked%n"
              .formatted(droppedLineCount)
              .getBytes(StandardCharsets.UTF_8));
      droppedLineCount = 0;
    }
    notifyAll();
  }

  private void writeLines() {
    try {
      while (true) {
        ByteBuffer line = ByteBuffer.wrap(awaitLine());
        while (!tryWrite(line)) {
          Thread.sleep(RETRY_DELAY);
        }
        removeLine();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryWrite(ByteBuffer line) {
    try {
      channel.write(line);
      return !line.hasRemaining();
    } catch (IOException _) {
      // A full disk may get space again, and a named pipe a new reader.
      return false;
    }
  }
}
