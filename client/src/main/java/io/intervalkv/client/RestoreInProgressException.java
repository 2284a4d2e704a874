package io.intervalkv.client;

/**
 * The cluster belongs to a restore, and refuses all reads and writes until that is complete.
 * Nothing was written.
 */
public final class RestoreInProgressException extends DatabaseUnavailableException {
  public RestoreInProgressException(String message) {
    super(message);
  }

  public RestoreInProgressException(CommitResult.Aborted result) {
    this(
        result.detail().isEmpty()
            ? "a restore locked the cluster before the transaction committed"
            : result.detail());
  }
}
