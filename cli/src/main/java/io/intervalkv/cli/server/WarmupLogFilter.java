package io.intervalkv.cli.server;

import java.io.OutputStream;
import java.io.PrintStream;

/**
 * Until it is closed, discards what the creating thread and its descendants write to {@link
 * System#err}. An operator would take the log of the temporary nodes for that of the real one.
 */
final class WarmupLogFilter extends OutputStream {
  private final PrintStream standardError = System.err;

  @SuppressWarnings("ThreadLocalUsage") // The mark of a pooled thread must end with this filter.
  private final InheritableThreadLocal<Boolean> isWarmupThread = new InheritableThreadLocal<>();

  private WarmupLogFilter() {}

  static WarmupLogFilter installFilter() {
    WarmupLogFilter filter = new WarmupLogFilter();
    filter.isWarmupThread.set(true);
    System.setErr(new PrintStream(filter, /* autoFlush= */ true, filter.standardError.charset()));
    return filter;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (isWarmupThread.get() == null) {
      standardError.write(bytes, offset, length);
    }
  }

  @Override
  public void flush() {
    standardError.flush();
  }

  @Override
  public void close() {
    System.setErr(standardError);
  }
}
