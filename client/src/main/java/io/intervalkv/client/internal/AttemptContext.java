package io.intervalkv.client.internal;

import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionOptions;

/** What the attempts of one transaction share. */
final class AttemptContext {
  private final Session session;
  private final long startNanos;
  private final long timeoutNanos;
  private final long tokenVersion;
  private final boolean hasRunner;
  private long startMicros;

  /**
   * @param hasRunner whether a {@link TransactionRunner} commits the attempts; then the timeout
   *     covers all of them, and otherwise each call
   */
  AttemptContext(Session session, TransactionOptions options, boolean hasRunner) {
    SessionToken token = options.sessionToken();
    if (token != null) {
      session.checkClusterId(token.clusterId(), "session token");
    }
    this.session = session;
    this.startNanos = session.getLoop().getMonotonicNanos();
    this.timeoutNanos = session.getTimeoutNanos(options);
    this.tokenVersion = token == null ? 0 : token.version();
    this.hasRunner = hasRunner;
  }

  boolean hasRunner() {
    return hasRunner;
  }

  long getTokenVersion() {
    return tokenVersion;
  }

  /** Returns the deadline of a call that starts now. */
  long getDeadlineNanos() {
    return (hasRunner ? startNanos : session.getLoop().getMonotonicNanos()) + timeoutNanos;
  }

  /** Returns the server time at the start of the first attempt. Must be called on the loop. */
  long getStartMicros() {
    if (startMicros == 0) {
      long elapsedMicros = (session.getLoop().getMonotonicNanos() - startNanos) / 1000;
      startMicros = Math.max(1, session.getRouter().getServerMicros() - elapsedMicros);
    }
    return startMicros;
  }
}
