package io.intervalkv.backup;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** A version is a cluster time, in microseconds since the epoch. */
final class VersionTimes {
  private VersionTimes() {}

  static Instant convertToTime(long version) {
    return Instant.EPOCH.plus(version, ChronoUnit.MICROS);
  }

  /** Rounds down, and saturates at a time that no version has. */
  static long convertToVersion(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }
}
