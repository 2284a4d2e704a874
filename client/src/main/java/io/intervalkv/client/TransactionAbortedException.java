package io.intervalkv.client;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import org.jspecify.annotations.Nullable;

/** The transaction did not commit, and never will. Running it again is safe. */
public final class TransactionAbortedException extends DatabaseException {
  private final transient CommitResult.Aborted result;

  public TransactionAbortedException(CommitResult.Aborted result, int attemptNumber) {
    super(
        "attempt "
            + attemptNumber
            + " of the transaction aborted with "
            + result.reason()
            + (result.key() == null ? "" : " on key " + result.key())
            + (result.detail().isEmpty() ? "" : ": " + result.detail()));
    this.result = result;
  }

  public CommitResult.Aborted getResult() {
    return result;
  }

  public AbortReason getReason() {
    return result.reason();
  }

  /** Returns the conflicting key, or null if it is not known. */
  public @Nullable Key getKey() {
    return result.key();
  }
}
