package io.intervalkv.verification.check;

import io.intervalkv.protocol.Limits;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.Event.ClockBounds;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Converts times of the record to those of the slowest and the fastest clock of any node. An
 * attempt must follow an acknowledgement if its {@link #getBeginMicros} is above that one's {@link
 * #getAcknowledgementMicros}.
 *
 * <p>A stated skew is used as it is. Otherwise the measured cluster times apply, which assumes that
 * each clock error lasts until the next sample of its node.
 */
final class ClockEnvelope {
  private static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A client relies on the time in a reply for 1 s. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

  private final OptionalLong statedSkewMicros;
  private final long toleratedSkewMicros;
  private final long[] minOffsetsMicros;
  private final long[] maxOffsetsMicros;

  /**
   * The highest cluster time before each bucket. Versions can stay there after a clock steps back.
   */
  private final long[] maxEarlierMicros;

  ClockEnvelope(History history) {
    List<ClockBounds> allBounds = history.getEvents(ClockBounds.class);
    statedSkewMicros =
        history.getEvents(Event.StatedClockSkew.class).stream()
            .mapToLong(Event.StatedClockSkew::skewMicros)
            .max();
    toleratedSkewMicros =
        allBounds.stream().mapToLong(ClockBounds::maxClockSkewMicros).min().orElse(0);
    int bucketCount =
        allBounds.stream()
            .mapToInt(bounds -> getBucketIndex(bounds.endNanos()) + 1)
            .max()
            .orElse(0);
    minOffsetsMicros = new long[bucketCount];
    maxOffsetsMicros = new long[bucketCount];
    maxEarlierMicros = new long[bucketCount];
    Arrays.fill(minOffsetsMicros, Long.MAX_VALUE);
    Arrays.fill(maxOffsetsMicros, Long.MIN_VALUE);
    for (ClockBounds bounds : allBounds) {
      for (int index = getBucketIndex(bounds.beginNanos());
          index <= getBucketIndex(bounds.endNanos());
          index++) {
        minOffsetsMicros[index] = Math.min(minOffsetsMicros[index], bounds.minOffsetMicros());
        maxOffsetsMicros[index] = Math.max(maxOffsetsMicros[index], bounds.maxOffsetMicros());
      }
    }
    for (int index = 1; index < bucketCount; index++) {
      maxEarlierMicros[index] =
          Math.max(
              maxEarlierMicros[index - 1],
              index * (BUCKET_NANOS / 1000) + maxOffsetsMicros[index - 1]);
    }
  }

  /** Returns {@link Long#MIN_VALUE} if no clock was measured during a part of the attempt. */
  long getBeginMicros(long beginNanos, long endNanos) {
    if (statedSkewMicros.isPresent()) {
      return beginNanos / 1000;
    }
    if (!isMeasured(beginNanos, endNanos)) {
      return Long.MIN_VALUE;
    }
    return beginNanos / 1000
        + Arrays.stream(minOffsetsMicros, getBucketIndex(beginNanos), getBucketIndex(endNanos) + 1)
            .min()
            .orElseThrow();
  }

  /** Returns {@link Long#MAX_VALUE} if no clock was measured shortly before {@code timeNanos}. */
  long getAcknowledgementMicros(long timeNanos) {
    if (statedSkewMicros.isPresent()) {
      return timeNanos / 1000 + Math.max(0, statedSkewMicros.getAsLong() - toleratedSkewMicros);
    }
    long reportNanos = timeNanos - REPORT_LIFETIME_NANOS - toleratedSkewMicros * 1000;
    if (!isMeasured(reportNanos, timeNanos)) {
      return Long.MAX_VALUE;
    }
    int firstIndex = getBucketIndex(reportNanos);
    int lastIndex = getBucketIndex(timeNanos);
    long maxOffsetMicros =
        Arrays.stream(maxOffsetsMicros, firstIndex, lastIndex + 1).max().orElseThrow();
    return Math.max(
        timeNanos / 1000
            + Math.max(maxOffsetMicros - toleratedSkewMicros, minOffsetsMicros[lastIndex]),
        maxEarlierMicros[firstIndex] + Limits.MAX_VERSION_LEAD_MICROS);
  }

  private boolean isMeasured(long beginNanos, long endNanos) {
    return endNanos / BUCKET_NANOS < minOffsetsMicros.length
        && Arrays.stream(minOffsetsMicros, getBucketIndex(beginNanos), getBucketIndex(endNanos) + 1)
            .noneMatch(offsetMicros -> offsetMicros == Long.MAX_VALUE);
  }

  private static int getBucketIndex(long timeNanos) {
    return Math.toIntExact(Math.max(0, timeNanos) / BUCKET_NANOS);
  }
}
