package io.intervalkv.client;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import java.util.Objects;

/**
 * An add cannot be applied in a state that is consistent with all of the transaction's reads. This
 * is an answer, such as "sold out", so it is not retried.
 */
public final class CounterException extends DatabaseException {
  private final transient CommitResult.Aborted result;

  public CounterException(CommitResult.Aborted result) {
    super(
        "the add to key "
            + result.key()
            + " failed with "
            + result.reason()
            + ": "
            + result.detail());
    this.result = result;
  }

  public CommitResult.Aborted getResult() {
    return result;
  }

  /** Returns {@code BOUND_VIOLATED}, {@code COUNTER_ABSENT} or {@code NOT_A_COUNTER}. */
  public AbortReason getReason() {
    return result.reason();
  }

  public Key getKey() {
    return Objects.requireNonNull(result.key());
  }
}
