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
 */
public record DatabaseOptions(
    Duration connectTimeout,
    Duration timeout,
    Duration statusTimeout,
    @Nullable Path tlsDirectory,
    Duration slowThreshold) {
  public static final DatabaseOptions DEFAULT =
      new DatabaseOptions(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofSeconds(2));

  public DatabaseOptions {
    checkTimeout("connectTimeout", connectTimeout);
    checkTimeout("timeout", timeout);
    checkTimeout("statusTimeout", statusTimeout);
    checkTimeout("slowThreshold", slowThreshold);
  }

  public DatabaseOptions(Duration connectTimeout, Duration timeout, Duration statusTimeout) {
    this(connectTimeout, timeout, statusTimeout, null, SlowLog.DEFAULT_THRESHOLD);
  }

  public DatabaseOptions withTlsDirectory(Path newDirectory) {
    return new DatabaseOptions(connectTimeout, timeout, statusTimeout, newDirectory, slowThreshold);
  }

  public DatabaseOptions withSlowThreshold(Duration newThreshold) {
    return new DatabaseOptions(connectTimeout, timeout, statusTimeout, tlsDirectory, newThreshold);
  }

  public DatabaseOptions withConnectTimeout(Duration newTimeout) {
    return new DatabaseOptions(newTimeout, timeout, statusTimeout, tlsDirectory, slowThreshold);
  }

  public DatabaseOptions withTimeout(Duration newTimeout) {
    return new DatabaseOptions(
        connectTimeout, newTimeout, statusTimeout, tlsDirectory, slowThreshold);
  }

  public DatabaseOptions withStatusTimeout(Duration newTimeout) {
    return new DatabaseOptions(connectTimeout, timeout, newTimeout, tlsDirectory, slowThreshold);
  }

  static void checkTimeout(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(name + "=" + value + " must be above 0 and at most 1 day");
    }
  }
}
