package io.intervalkv.client.internal;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The session tokens that a session was given, until its version covers them. Shards refuse a
 * version that is far ahead of their time, so an invalid token must not become the session version.
 * The clocks cannot tell whether such a token is valid. It is replaced by the result of a {@link
 * FreshVersionQuery}, which covers everything that any session has observed.
 */
final class PendingTokens {
  private static final long MAX_UNCHECKED_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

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
   * Passes a version that covers {@code tokenVersion} to {@code handler}, usually at once. Must be
   * called on the loop.
   */
  void resolveVersion(long tokenVersion, long deadlineNanos, LongConsumer handler) {
    if (tokenVersion <= session.getVersion()
        || tokenVersion <= session.getRouter().getServerMicros() + MAX_UNCHECKED_LEAD_MICROS) {
      session.raiseVersion(tokenVersion);
      handler.accept(tokenVersion);
      return;
    }
    FreshVersionQuery query = session.getFreshVersionQuery();
    if (!isReplacing) {
      startReplacement();
      query.raiseSessionVersion(deadlineNanos, failure -> finishReplacement(failure == null));
    }
    query.raiseSessionVersion(
        deadlineNanos,
        failure -> handler.accept(failure == null ? session.getVersion() : tokenVersion));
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
