package io.intervalkv.simulation.runtime;

import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hash of all events of one run, its event counters and, on request, a line per event. */
public final class Trace {
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final @Nullable Consumer<String> output;
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private long hash;
  private long nowNanos;

  /**
   * @param output receives the readable trace; null disables it. It has no effect on the run.
   */
  public Trace(@Nullable Consumer<String> output) {
    this.output = output;
  }

  void advanceTime(long timeNanos) {
    nowNanos = timeNanos;
    addToHash(timeNanos);
  }

  public void addToHash(long value) {
    hash = Long.rotateLeft((hash ^ value) * HASH_MULTIPLIER, 29);
  }

  public long getHash() {
    return hash;
  }

  public void printLine(Supplier<String> line) {
    if (output != null) {
      output.accept(String.format(Locale.ROOT, "%10.6f %s", nowNanos / 1e9, line.get()));
    }
  }

  /** Counts, hashes and prints an event. */
  public void recordEvent(String counterName, Object details) {
    addCount(counterName, 1);
    addToHash(counterName.hashCode());
    printLine(() -> counterName + ": " + details);
  }

  public void addCount(String counterName, long count) {
    counters.merge(counterName, count, Long::sum);
  }

  public long getCount(String counterName) {
    return counters.getOrDefault(counterName, 0L);
  }

  public SortedMap<String, Long> getCounters() {
    return Collections.unmodifiableSortedMap(counters);
  }
}
