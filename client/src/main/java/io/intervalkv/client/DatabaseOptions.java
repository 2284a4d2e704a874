package io.intervalkv.client;

import io.intervalkv.transport.diagnostics.SlowLog;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a session. Each timeout is positive and at most one day.
 *
 * @param timeout for each call, unless {@link TransactionOptions} sets another one
 * @param statusTimeout how long {@link Database#getClusterStatus} waits for each node
 * @param tlsDirectory holds {@code ca.crt}, {@code tls.crt} and {@code tls.key} for mutual TLS, and
 *     overrides the directory of the connect string. If both are absent, connections are plaintext.
 * @param slowThreshold the duration from which a step of a transaction is logged at level INFO
 * @param isShared see {@link #withSharedSession}
 * @param isAdministrative see {@link #withAdministrativeSession}
 */
public record DatabaseOptions(
    Duration connectTimeout,
    Duration timeout,
    Duration statusTimeout,
    @Nullable Path tlsDirectory,
    Duration slowThreshold,
    boolean isShared,
    boolean isAdministrative) {
  public static final DatabaseOptions DEFAULT =
      new DatabaseOptions(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofSeconds(2));

  public DatabaseOptions {
    checkTimeout("connectTimeout", connectTimeout);
    checkTimeout("timeout", timeout);
    checkTimeout("statusTimeout", statusTimeout);
    checkTimeout("slowThreshold", slowThreshold);
  }

  public DatabaseOptions(Duration connectTimeout, Duration timeout, Duration statusTimeout) {
    this(
        connectTimeout,
        timeout,
        statusTimeout,
        null,
        SlowLog.DEFAULT_THRESHOLD,
        /* isShared= */ false,
        /* isAdministrative= */ false);
  }

  public DatabaseOptions withTlsDirectory(Path newDirectory) {
    return new DatabaseOptions(
        connectTimeout,
        timeout,
        statusTimeout,
        newDirectory,
        slowThreshold,
        isShared,
        isAdministrative);
  }

  public DatabaseOptions withSlowThreshold(Duration newThreshold) {
    return new DatabaseOptions(
        connectTimeout,
        timeout,
        statusTimeout,
        tlsDirectory,
        newThreshold,
        isShared,
        isAdministrative);
  }

  public DatabaseOptions withConnectTimeout(Duration newTimeout) {
    return new DatabaseOptions(
        newTimeout,
        timeout,
        statusTimeout,
        tlsDirectory,
        slowThreshold,
        isShared,
        isAdministrative);
  }

  public DatabaseOptions withTimeout(Duration newTimeout) {
    return new DatabaseOptions(
        connectTimeout,
        newTimeout,
        statusTimeout,
        tlsDirectory,
        slowThreshold,
        isShared,
        isAdministrative);
  }

  public DatabaseOptions withStatusTimeout(Duration newTimeout) {
    return new DatabaseOptions(
        connectTimeout,
        timeout,
        newTimeout,
        tlsDirectory,
        slowThreshold,
        isShared,
        isAdministrative);
  }

  /**
   * For a session that serves unrelated callers, each of which keeps its own session token. The
   * session then does not keep the tokens of its transactions, so one caller's invalid token cannot
   * reach another caller.
   */
  public DatabaseOptions withSharedSession() {
    return new DatabaseOptions(
        connectTimeout,
        timeout,
        statusTimeout,
        tlsDirectory,
        slowThreshold,
        /* isShared= */ true,
        isAdministrative);
  }

  /**
   * For an operator's tool. The session uses the few connections that nodes reserve beyond their
   * limit for applications, unless its certificate has the role {@code client}.
   */
  public DatabaseOptions withAdministrativeSession() {
    return new DatabaseOptions(
        connectTimeout,
        timeout,
        statusTimeout,
        tlsDirectory,
        slowThreshold,
        isShared,
        /* isAdministrative= */ true);
  }

  static void checkTimeout(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(name + "=" + value + " must be above 0 and at most 1 day");
    }
  }
}
