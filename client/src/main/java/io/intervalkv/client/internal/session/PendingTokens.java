package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.Limits;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The session tokens that a session was given, until its version covers them. An invalid token that
 * is ahead of the cluster time must not reach a shard. The shard would refuse the session, or
 * commit the writes of other sessions at future versions, which later snapshots would miss. The
 * clocks cannot tell whether such a token is valid. It is replaced by the result of a {@link
 * FreshVersionQuery}, which covers everything that any session has observed.
 */
public final class PendingTokens {
  /** The delay of an acknowledgement covers this lead, and the error of the estimated time. */
  private static final long MAX_UNCHECKED_LEAD_MICROS = Limits.MAX_VERSION_LEAD_MICROS / 2;

  /** Every shard refuses this version. */
  private static final long REFUSED_VERSION = Long.MAX_VALUE;

  private final Session session;

  /** The highest token that is not covered yet, or 0. */
  private volatile long maxVersion;

  /** The highest token since the replacing query began, which that query may not cover. */
  private long laterVersion;

  /** Confined to the event loop. */
  private boolean isReplacing;

  PendingTokens(Session session) {
    this.session = session;
  }

  /** May be called on any thread. */
  synchronized void addVersion(long version) {
    maxVersion = Math.max(maxVersion, version);
    laterVersion = Math.max(laterVersion, version);
  }

  /** May be called on any thread, but before a read of the session version, which replaces it. */
  long getMaxVersion() {
    return maxVersion;
  }

  /**
   * Passes a version to {@code handler} that covers a transaction's tokens or that the shards
   * refuse, usually at once. Must be called on the loop.
   *
   * @param inheritedVersion covers the tokens that the session had when the transaction began
   * @param ownVersion that of the transaction's own token, or 0
   */
  public void resolveVersion(
      long inheritedVersion, long ownVersion, long deadlineNanos, LongConsumer handler) {
    long tokenVersion = Math.max(inheritedVersion, ownVersion);
    if (isSafeVersion(tokenVersion)) {
      session.versions.raiseVersion(tokenVersion);
      handler.accept(tokenVersion);
      return;
    }
    if (isRefusedVersion(ownVersion, deadlineNanos)) {
      handler.accept(ownVersion);
      return;
    }
    FreshVersionQuery query = session.versions.freshVersionQuery;
    if (!isReplacing) {
      startReplacement();
      query.raiseSessionVersion(deadlineNanos, failure -> finishReplacement(failure == null));
    }
    query.raiseSessionVersion(
        deadlineNanos,
        failure -> {
          if (failure == null) {
            handler.accept(session.versions.getVersion());
          } else {
            waitForClusterTime(tokenVersion, deadlineNanos, handler);
          }
        });
  }

  /**
   * Passes the {@code version} of a snapshot token to {@code handler} once it is safe to read at,
   * or a version that the shards refuse. Must be called on the loop.
   */
  public void verifyVersion(long version, long deadlineNanos, LongConsumer handler) {
    if (isSafeVersion(version) || isRefusedVersion(version, deadlineNanos)) {
      handler.accept(version);
    } else {
      session.versions.freshVersionQuery.raiseSessionVersion(
          deadlineNanos, failure -> waitForClusterTime(version, deadlineNanos, handler));
    }
  }

  private void waitForClusterTime(long version, long deadlineNanos, LongConsumer handler) {
    if (isSafeVersion(version) || isRefusedVersion(version, deadlineNanos)) {
      handler.accept(version);
      return;
    }
    long delayNanos = TimeUnit.MICROSECONDS.toNanos(computeLeadMicros(version));
    if (session.isClosed() || delayNanos >= session.getRemainingNanos(deadlineNanos)) {
      handler.accept(REFUSED_VERSION);
    } else {
      session.schedule(delayNanos, () -> waitForClusterTime(version, deadlineNanos, handler));
    }
  }

  private boolean isSafeVersion(long version) {
    return version <= session.versions.getVersion()
        || computeLeadMicros(version) <= MAX_UNCHECKED_LEAD_MICROS;
  }

  /** Returns whether the shards refuse {@code version} until the deadline, unless it is valid. */
  private boolean isRefusedVersion(long version, long deadlineNanos) {
    return version > session.versions.getVersion()
        && computeLeadMicros(version) - session.getRemainingNanos(deadlineNanos) / 1000
            > Limits.MAX_CLOCK_LEAD_MICROS + TimeUnit.SECONDS.toMicros(1);
  }

  private long computeLeadMicros(long version) {
    return version - session.getRouter().getServerMicros();
  }

  private synchronized void startReplacement() {
    isReplacing = true;
    laterVersion = 0;
  }

  private synchronized void finishReplacement(boolean isSuccess) {
    isReplacing = false;
    if (isSuccess) {
      maxVersion = laterVersion;
    }
  }
}
