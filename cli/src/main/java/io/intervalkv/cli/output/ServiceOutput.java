package io.intervalkv.cli.output;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps a node or a gateway running, and able to exit, while nothing reads its output. */
public final class ServiceOutput {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);
  private static final List<QueuedOutput> OUTPUTS = new CopyOnWriteArrayList<>();

  private ServiceOutput() {}

  /**
   * Replaces {@link System#out} and {@link System#err}. Call {@link #awaitWrites} before the exit.
   */
  public static void replaceStandardStreams() {
    System.setOut(createStream(1, FileDescriptor.out, System.out.charset()));
    System.setErr(createStream(2, FileDescriptor.err, System.err.charset()));
  }

  /** Waits a limited time for the queued lines. */
  public static void awaitWrites() {
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    try {
      for (QueuedOutput output : OUTPUTS) {
        output.awaitWrites(deadlineNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static PrintStream createStream(int number, FileDescriptor descriptor, Charset charset) {
    NonBlockingDescriptors.setNonBlocking(number);
    QueuedOutput output =
        QueuedOutput.startWriter("output-" + number, new FileOutputStream(descriptor).getChannel());
    OUTPUTS.add(output);
    return new PrintStream(output, true, charset);
  }
}
