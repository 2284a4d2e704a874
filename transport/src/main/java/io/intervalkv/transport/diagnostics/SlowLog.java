package io.intervalkv.transport.diagnostics;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.PrintableText;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.TokenBucket;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The slow-transaction log of one event loop, to which it is confined. For each phase it writes at
 * most 10 lines at once and then one a second, so that a hot key cannot hide a slow disk. No entry
 * has a field that could hold a value.
 */
public final class SlowLog {
  public static final Duration DEFAULT_THRESHOLD = Duration.ofMillis(100);

  private static final int BURST_LINE_COUNT = 10;

  /**
   * One slow step of a transaction.
   *
   * @param phase the longest wait of the step, which took {@code phaseNanos}
   * @param id null for a read, which precedes the id
   */
  public record Entry(
      String step,
      long durationNanos,
      Phase phase,
      long phaseNanos,
      int shardId,
      @Nullable AttemptId id,
      TransactionTag tag,
      @Nullable Blocker blocker) {}

  private final EventLoop loop;
  private final long thresholdNanos;
  private final Consumer<String> output;
  private final Map<Phase, TokenBucket> lineBuckets = new EnumMap<>(Phase.class);
  private long entryCount;
  private long suppressedCount;

  public SlowLog(EventLoop loop, Duration threshold) {
    // Not a static logger: a command reads the default threshold before it sets the log level.
    this(loop, threshold, LoggerFactory.getLogger(SlowLog.class)::info);
  }

  public SlowLog(EventLoop loop, Duration threshold, Consumer<String> output) {
    this.loop = loop;
    this.thresholdNanos = threshold.toNanos();
    this.output = output;
    for (Phase phase : Phase.values()) {
      lineBuckets.put(phase, new TokenBucket(Duration.ofSeconds(1), BURST_LINE_COUNT));
    }
  }

  /** Creates a log whose lines reach the logger in tasks of {@code executor}. */
  public static SlowLog createDeferredLog(EventLoop loop, Duration threshold, Executor executor) {
    Logger logger = LoggerFactory.getLogger(SlowLog.class);
    return new SlowLog(loop, threshold, line -> executor.execute(() -> logger.info(line)));
  }

  public boolean isSlow(long durationNanos) {
    return durationNanos >= thresholdNanos;
  }

  /** Returns the count of all entries, also of the suppressed ones. */
  public long getEntryCount() {
    return entryCount;
  }

  public void addEntry(long clusterId, Entry entry) {
    entryCount++;
    if (!Objects.requireNonNull(lineBuckets.get(entry.phase()))
        .tryAcquireToken(loop.getMonotonicNanos())) {
      suppressedCount++;
      return;
    }
    // The first use of a string concatenation would stall the loop to generate classes.
    StringBuilder line = new StringBuilder("Slow ").append(entry.step());
    line.append(": duration_ms=").append(TimeUnit.NANOSECONDS.toMillis(entry.durationNanos()));
    line.append(" phase=").append(entry.phase().name().toLowerCase(Locale.ROOT));
    line.append(" phase_ms=").append(TimeUnit.NANOSECONDS.toMillis(entry.phaseNanos()));
    line.append(" shard=").append(entry.shardId());
    appendId(line, " id=", clusterId, entry.id());
    appendTag(line, " tag=", entry.tag());
    Blocker blocker = entry.blocker();
    if (blocker != null) {
      Key key = blocker.key();
      if (key != null) {
        line.append(" key=").append(PrintableText.abbreviateKey(key));
      }
      appendId(line, " blocker=", clusterId, blocker.id());
      appendTag(line, " blocker_tag=", blocker.tag());
    }
    if (suppressedCount > 0) {
      line.append(" suppressed=").append(suppressedCount);
      suppressedCount = 0;
    }
    output.accept(line.toString());
  }

  private static void appendId(
      StringBuilder line, String prefix, long clusterId, @Nullable AttemptId id) {
    if (id != null) {
      line.append(prefix).append(id.formatWithCluster(clusterId));
    }
  }

  private static void appendTag(StringBuilder line, String prefix, TransactionTag tag) {
    if (!tag.isEmpty()) {
      line.append(prefix).append(tag);
    }
  }
}
