package io.intervalkv.backup;

import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the work of one phase, and logs it periodically until it is closed. Thread-safe. */
final class Progress implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private final String phase;
  private final Supplier<String> completion;

  /**
   * @param completion describes how much of the phase is done
   */
  Progress(String phase, Supplier<String> completion, Consumer<String> log) {
    this.phase = phase;
    this.completion = completion;
    var _ =
        timer.scheduleWithFixedDelay(
            () -> log.accept(describeProgress()),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  static String formatPercent(long doneBytes, long totalBytes) {
    return String.format(Locale.ROOT, "%.1f%%", 100.0 * doneBytes / Math.max(1, totalBytes));
  }

  void addWork(long addedRowCount, long addedByteCount) {
    rowCount.addAndGet(addedRowCount);
    byteCount.addAndGet(addedByteCount);
  }

  private String describeProgress() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double mib = byteCount.get() / (double) (1 << 20);
    return String.format(
        Locale.ROOT,
        "%s: %s; %,d rows and %,.1f MiB in %.0f s (%,.0f rows/s, %,.1f MiB/s)",
        phase,
        completion.get(),
        rowCount.get(),
        mib,
        seconds,
        rowCount.get() / seconds,
        mib / seconds);
  }

  @Override
  public void close() {
    timer.close();
  }
}
