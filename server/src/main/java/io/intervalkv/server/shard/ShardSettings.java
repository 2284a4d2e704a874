package io.intervalkv.server.shard;

import io.intervalkv.protocol.Limits;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * Retention periods and timeouts of a shard. No safety property depends on them.
 *
 * @param versionRetention how long superseded rows stay readable
 * @param prepareRetention how long after its creation an id can still be prepared
 * @param outcomeRetention how long the home shard answers outcome queries
 * @param resolvedOutcomeRetention the same, for outcomes that a resolver set
 * @param idempotencyRetention how long the row of an idempotency key is kept at least
 * @param maintenanceInterval how often a leader logs the above bounds and reports them for the
 *     watermark
 * @param maxClockLead how far a version or an id may be ahead of the cluster time
 * @param recoveryDelay how long a vote stays undecided before its leader resolves it
 * @param outcomeSlotCount the size of the filter with which a leader avoids lookups of new ids
 * @param maxCachedValueBytes the size of the largest value that a leader caches
 * @param valueFragmentBytes the size of the log entries that carry the values of a large prepare
 */
public record ShardSettings(
    Duration versionRetention,
    Duration prepareRetention,
    Duration outcomeRetention,
    Duration resolvedOutcomeRetention,
    Duration idempotencyRetention,
    Duration maintenanceInterval,
    Duration maxClockLead,
    Duration recoveryDelay,
    int outcomeSlotCount,
    int maxCachedValueBytes,
    int valueFragmentBytes) {
  /** Covers the drift of monotonic clocks, and the time from a commit to its acknowledgement. */
  private static final Duration CLOCK_ERROR_MARGIN = Duration.ofMinutes(1);

  public static final Duration DEFAULT_IDEMPOTENCY_RETENTION = Duration.ofHours(24);

  public static final ShardSettings DEFAULT =
      new ShardSettings(
          Duration.ofSeconds(40),
          Duration.ofSeconds(60),
          Duration.ofHours(24).plus(CLOCK_ERROR_MARGIN),
          Duration.ofDays(30).plus(CLOCK_ERROR_MARGIN),
          DEFAULT_IDEMPOTENCY_RETENTION.plus(CLOCK_ERROR_MARGIN),
          Duration.ofSeconds(2),
          Duration.of(Limits.MAX_CLOCK_LEAD_MICROS, ChronoUnit.MICROS),
          Duration.ofMillis(500),
          16_384,
          4 * 1024,
          256 * 1024);

  /** Returns these settings with rows of idempotency keys that last at least {@code retention}. */
  public ShardSettings withIdempotencyRetention(Duration retention) {
    return new ShardSettings(
        versionRetention,
        prepareRetention,
        outcomeRetention,
        resolvedOutcomeRetention,
        retention.plus(CLOCK_ERROR_MARGIN),
        maintenanceInterval,
        maxClockLead,
        recoveryDelay,
        outcomeSlotCount,
        maxCachedValueBytes,
        valueFragmentBytes);
  }
}
