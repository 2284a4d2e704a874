package io.intervalkv.client;

/** The timeout expired before the cluster, or a shard that the call needs, answered. */
public final class DatabaseUnavailableException extends DatabaseException {
  public DatabaseUnavailableException(String message) {
    super(message);
  }
}
