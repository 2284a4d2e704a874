package io.intervalkv.client.internal.session;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.TransactionOptions;
import java.util.function.Consumer;

/** The versions that order the transactions of a session after everything that it has seen. */
public final class SessionVersions {
  public final FreshVersionQuery freshVersionQuery;
  public final PendingTokens pendingTokens;
  private final Session session;

  /** Written on the loop before a result is published, and read by any thread. */
  private volatile long version;

  SessionVersions(Session session) {
    this.session = session;
    this.freshVersionQuery = new FreshVersionQuery(session);
    this.pendingTokens = new PendingTokens(session);
  }

  public long getVersion() {
    return version;
  }

  public void raiseVersion(long observedVersion) {
    if (observedVersion > version) {
      version = observedVersion;
    }
  }

  /** Returns the highest version that the session has observed or was given in a token. */
  public long getTokenVersion() {
    return Math.max(pendingTokens.getMaxVersion(), version);
  }

  /** Orders all later transactions after the options' session token. Returns its version, or 0. */
  public long adoptToken(TransactionOptions transactionOptions) {
    SessionToken token = transactionOptions.sessionToken();
    if (token == null) {
      return 0;
    }
    session.checkClusterId(token.clusterId(), "session token");
    if (!session.getOptions().isShared()) {
      pendingTokens.addVersion(token.version());
    }
    return token.version();
  }

  /**
   * Returns how long a result at {@code resultVersion} must be withheld, so that each transaction
   * that begins after its acknowledgement gets a higher version. That is nearly always 0.
   */
  public long computeAcknowledgementDelayNanos(long resultVersion) {
    return session.getRouter().getPastVersionBound().computeDelayNanos(resultVersion);
  }

  /**
   * Raises the session version, and runs {@code acknowledgement} after the delay for {@code
   * resultVersion}. Calls {@code errorHandler} instead if the session closes or {@code
   * deadlineNanos} passes during that delay.
   */
  public void acknowledgeVersion(
      long resultVersion,
      long deadlineNanos,
      Runnable acknowledgement,
      Consumer<RuntimeException> errorHandler) {
    raiseVersion(resultVersion);
    long delayNanos = computeAcknowledgementDelayNanos(resultVersion);
    if (delayNanos == 0) {
      acknowledgement.run();
    } else {
      scheduleAcknowledgement(delayNanos, deadlineNanos, acknowledgement, errorHandler);
    }
  }

  /**
   * Like {@link Session#schedule}, but neither a close nor {@code deadlineNanos} may report a
   * version early, so each fails the call.
   */
  public void scheduleAcknowledgement(
      long delayNanos,
      long deadlineNanos,
      Runnable acknowledgement,
      Consumer<RuntimeException> errorHandler) {
    long remainingNanos = session.getRemainingNanos(deadlineNanos);
    session.schedule(
        Math.min(delayNanos, remainingNanos),
        () -> {
          if (session.isClosed()) {
            errorHandler.accept(session.createClosedException());
          } else if (delayNanos > remainingNanos) {
            errorHandler.accept(
                new DatabaseUnavailableException(
                    "the timeout expired before the cluster time passed the version of the result"));
          } else {
            acknowledgement.run();
          }
        });
  }
}
