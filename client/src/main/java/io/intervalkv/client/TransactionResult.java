package io.intervalkv.client;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction that was run with retries.
 *
 * @param value what the body returned in the last attempt
 * @param commitVersion empty if the last attempt wrote nothing
 * @param attemptCount how many attempts this call began
 * @param isReplayed whether {@code value} and {@code commitVersion} are those of an earlier request
 *     with the same idempotency key
 */
public record TransactionResult<T extends @Nullable Object>(
    T value, OptionalLong commitVersion, int attemptCount, boolean isReplayed) {
  /** Omits {@code value}, because the text often reaches logs. */
  @Override
  public String toString() {
    return "TransactionResult[commitVersion=%s, attemptCount=%d, isReplayed=%b]"
        .formatted(commitVersion, attemptCount, isReplayed);
  }
}
