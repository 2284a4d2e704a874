package io.intervalkv.server.time;

/**
 * What a replica of the metadata shard knows about all leases that its leaders have granted.
 *
 * @param ceilingMicros the cluster time stays below it until they have expired; 0 if there was none
 * @param expiryMicros the local raw time by which they have expired
 */
public record LeaseRecord(long ceilingMicros, long expiryMicros) {
  public static final LeaseRecord NONE = new LeaseRecord(0, Long.MIN_VALUE);

  /** The longest time that a lease can take on any clock. */
  static final long MAX_LEASE_MICROS =
      ClusterClock.LEASE_MICROS + 2 * ClusterClock.LEASE_MICROS / ClusterClock.DRIFT_DIVISOR;

  /** Returns the record for a grant that was proposed at any time before this call. */
  public static LeaseRecord createForGrant(long ceilingMicros, ClusterClock clock) {
    return new LeaseRecord(ceilingMicros, clock.getRawMicros() + MAX_LEASE_MICROS);
  }
}
