package io.intervalkv.server.time;

/**
 * What a replica of the metadata shard knows about all leases that its leaders have granted.
 *
 * @param epoch the {@link TimeSample#epoch} of the last grant, or 0 if there was none
 * @param wallLeadMicros how far the cluster time was ahead of the median wall clock at that grant
 * @param expiryMicros the local raw time by which they have expired
 */
public record LeaseRecord(long epoch, long wallLeadMicros, long expiryMicros) {
  /** The {@link #wallLeadMicros} of a grant in format 6. */
  public static final long UNKNOWN_LEAD = -1;

  public static final LeaseRecord NONE = new LeaseRecord(0, UNKNOWN_LEAD, Long.MIN_VALUE);

  /** The longest time that a lease can take on any clock. */
  static final long MAX_LEASE_MICROS =
      ClusterClock.LEASE_MICROS + 2 * ClusterClock.LEASE_MICROS / TimeBound.DRIFT_DIVISOR;

  /** Returns the record for a grant that was proposed at any time before this call. */
  public static LeaseRecord createForGrant(long epoch, long wallLeadMicros, ClusterClock clock) {
    return new LeaseRecord(epoch, wallLeadMicros, clock.getRawMicros() + MAX_LEASE_MICROS);
  }
}
