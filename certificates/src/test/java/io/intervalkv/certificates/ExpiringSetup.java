package io.intervalkv.certificates;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The result of a test's set-up with a certificate that expires soon. The clock of the JDK's TLS
 * cannot be injected, so a set-up that outlasts its certificate is repeated with a longer one.
 */
public record ExpiringSetup<T>(T result, Instant expiry) {
  private static final Duration INITIAL_LIFETIME = Duration.ofSeconds(2);

  /** Issues a certificate with {@code expiry}, which differs for each call, and uses it. */
  public interface SetupTask<T> {
    T runSetup(Instant expiry) throws Exception;
  }

  /** Rethrows each failure of {@code task} that precedes the expiry. */
  public static <T> ExpiringSetup<T> runBeforeExpiry(SetupTask<T> task) throws Exception {
    for (Duration lifetime = INITIAL_LIFETIME; ; lifetime = lifetime.multipliedBy(2)) {
      Instant expiry = Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS);
      try {
        T result = task.runSetup(expiry);
        if (Instant.now().isBefore(expiry)) {
          return new ExpiringSetup<>(result, expiry);
        }
      } catch (Exception | AssertionError failure) {
        if (Instant.now().isBefore(expiry)) {
          throw failure;
        }
      }
    }
  }

  public void waitForExpiry() throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), expiry).plusMillis(50));
  }
}
