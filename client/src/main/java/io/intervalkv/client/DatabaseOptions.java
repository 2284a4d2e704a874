package io.intervalkv.client;

import java.time.Duration;

/**
 * The timeouts of a session. Each is positive and at most one day.
 *
 * @param timeout for each call, unless {@link TransactionOptions} sets another one
 * @param statusTimeout how long {@link Database#getClusterStatus} waits for each node
 */
public record DatabaseOptions(Duration connectTimeout, Duration timeout, Duration statusTimeout) {
  public static final DatabaseOptions DEFAULT =
      new DatabaseOptions(Duration.ofSeconds(10), Duration.ofSeconds(10), Duration.ofSeconds(2));

  public DatabaseOptions {
    checkTimeout("connectTimeout", connectTimeout);
    checkTimeout("timeout", timeout);
    checkTimeout("statusTimeout", statusTimeout);
  }

  public DatabaseOptions withConnectTimeout(Duration newTimeout) {
    return new DatabaseOptions(newTimeout, timeout, statusTimeout);
  }

  public DatabaseOptions withTimeout(Duration newTimeout) {
    return new DatabaseOptions(connectTimeout, newTimeout, statusTimeout);
  }

  public DatabaseOptions withStatusTimeout(Duration newTimeout) {
    return new DatabaseOptions(connectTimeout, timeout, newTimeout);
  }

  static void checkTimeout(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException(name + "=" + value + " must be above 0 and at most 1 day");
    }
  }
}
