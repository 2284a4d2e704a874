package io.intervalkv.client;

/**
 * The transaction was not admitted, because a node that it needs, or its session, is overloaded.
 * Nothing was written. Repeat it after a backoff, or pass the refusal on to the source of the load.
 */
public final class DatabaseOverloadedException extends DatabaseUnavailableException {
  public DatabaseOverloadedException(String message) {
    super(message);
  }

  /** Omits the stack trace: it names only a timer, and is costly when CPU time is scarce. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
