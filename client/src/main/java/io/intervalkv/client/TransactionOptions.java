package io.intervalkv.client;

import io.intervalkv.protocol.TransactionTag;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one transaction.
 *
 * @param timeout null selects {@link DatabaseOptions#timeout}
 * @param sessionToken orders the transaction after everything that the token's session observed
 * @param idempotencyKey only for the forms of {@code runTransaction} that take a {@link
 *     ResultCodec}
 * @param readSizeListener see {@link #withReadSizeListener}
 * @param tag see {@link #withTag}
 * @param cancellationHandle see {@link #withCancellationHandle}
 */
public record TransactionOptions(
    @Nullable Duration timeout,
    @Nullable SessionToken sessionToken,
    @Nullable IdempotencyKey idempotencyKey,
    @Nullable LongConsumer readSizeListener,
    TransactionTag tag,
    @Nullable CancellationHandle cancellationHandle) {
  public static final TransactionOptions DEFAULT =
      new TransactionOptions(null, null, null, null, TransactionTag.NONE, null);

  public TransactionOptions {
    if (timeout != null) {
      DatabaseOptions.checkTimeout("timeout", timeout);
    }
  }

  public TransactionOptions withTimeout(Duration newTimeout) {
    return new TransactionOptions(
        newTimeout, sessionToken, idempotencyKey, readSizeListener, tag, cancellationHandle);
  }

  public TransactionOptions withSessionToken(SessionToken newToken) {
    return new TransactionOptions(
        timeout, newToken, idempotencyKey, readSizeListener, tag, cancellationHandle);
  }

  /** See {@link IdempotencyKey#IdempotencyKey(String, String, byte[])} for the parameters. */
  public TransactionOptions withIdempotencyKey(String scope, String name, byte[] request) {
    return withIdempotencyKey(new IdempotencyKey(scope, name, request));
  }

  public TransactionOptions withIdempotencyKey(IdempotencyKey newKey) {
    return new TransactionOptions(
        timeout, sessionToken, newKey, readSizeListener, tag, cancellationHandle);
  }

  /**
   * Passes the size in bytes of the rows in each reply of a shard to {@code listener}, on the event
   * loop. An exception from it fails the read, so it can bound the memory of a large read.
   */
  public TransactionOptions withReadSizeListener(LongConsumer listener) {
    return new TransactionOptions(
        timeout, sessionToken, idempotencyKey, listener, tag, cancellationHandle);
  }

  /**
   * Names the transaction in slow-transaction logs and in the list of undecided transactions.
   *
   * @param text at most 64 bytes in UTF-8
   */
  public TransactionOptions withTag(String text) {
    return new TransactionOptions(
        timeout,
        sessionToken,
        idempotencyKey,
        readSizeListener,
        TransactionTag.of(text),
        cancellationHandle);
  }

  /**
   * Lets {@code handle} roll the transaction back. {@code runTransaction} and the reads of a
   * snapshot then throw {@link java.util.concurrent.CancellationException}. The reads and the
   * commit of {@link Database#beginTransaction} abort.
   */
  public TransactionOptions withCancellationHandle(CancellationHandle handle) {
    return new TransactionOptions(
        timeout, sessionToken, idempotencyKey, readSizeListener, tag, handle);
  }
}
