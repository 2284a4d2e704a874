package io.intervalkv.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param timeout null selects {@link DatabaseOptions#timeout}
 * @param sessionToken orders the transaction after everything that the token's session observed
 */
public record TransactionOptions(@Nullable Duration timeout, @Nullable SessionToken sessionToken) {
  public static final TransactionOptions DEFAULT = new TransactionOptions(null, null);

  public TransactionOptions {
    if (timeout != null) {
      DatabaseOptions.checkTimeout("timeout", timeout);
    }
  }

  public TransactionOptions withTimeout(Duration newTimeout) {
    return new TransactionOptions(newTimeout, sessionToken);
  }

  public TransactionOptions withSessionToken(SessionToken newToken) {
    return new TransactionOptions(timeout, newToken);
  }
}
