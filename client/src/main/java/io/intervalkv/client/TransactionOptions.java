package io.intervalkv.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param timeout null selects {@link DatabaseOptions#timeout}
 * @param sessionToken orders the transaction after everything that the token's session observed
 * @param idempotencyKey only for the forms of {@code runTransaction} that take a {@link
 *     ResultCodec}
 */
public record TransactionOptions(
    @Nullable Duration timeout,
    @Nullable SessionToken sessionToken,
    @Nullable IdempotencyKey idempotencyKey) {
  public static final TransactionOptions DEFAULT = new TransactionOptions(null, null, null);

  public TransactionOptions {
    if (timeout != null) {
      DatabaseOptions.checkTimeout("timeout", timeout);
    }
  }

  public TransactionOptions withTimeout(Duration newTimeout) {
    return new TransactionOptions(newTimeout, sessionToken, idempotencyKey);
  }

  public TransactionOptions withSessionToken(SessionToken newToken) {
    return new TransactionOptions(timeout, newToken, idempotencyKey);
  }

  /** See {@link IdempotencyKey#IdempotencyKey(String, byte[])} for the parameters. */
  public TransactionOptions withIdempotencyKey(String name, byte[] request) {
    return new TransactionOptions(timeout, sessionToken, new IdempotencyKey(name, request));
  }
}
