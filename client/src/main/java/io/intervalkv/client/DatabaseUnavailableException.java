package io.intervalkv.client;

/** The timeout expired before the cluster, or a shard that the call needs, answered. */
public sealed class DatabaseUnavailableException extends DatabaseException
    permits DatabaseOverloadedException, RestoreInProgressException {
  public DatabaseUnavailableException(String message) {
    super(message);
  }
}
