package io.intervalkv.client;

/** A call failed. Unless this is an {@link OutcomeUnknownException}, the call wrote nothing. */
public class DatabaseException extends RuntimeException {
  public DatabaseException(String message) {
    super(message);
  }
}
