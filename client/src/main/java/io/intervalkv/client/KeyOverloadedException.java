package io.intervalkv.client;

import io.intervalkv.protocol.Key;
import java.util.Objects;

/**
 * More transactions queue for one key than it can serve within the timeout. The transaction is not
 * retried, because that would add to the overload.
 */
public final class KeyOverloadedException extends DatabaseException {
  private final transient CommitResult.Aborted result;

  public KeyOverloadedException(CommitResult.Aborted result) {
    super("key " + result.key() + " is overloaded: " + result.detail());
    this.result = result;
  }

  public CommitResult.Aborted getResult() {
    return result;
  }

  public Key getKey() {
    return Objects.requireNonNull(result.key());
  }
}
