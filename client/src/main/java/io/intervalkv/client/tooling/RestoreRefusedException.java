package io.intervalkv.client.tooling;

import io.intervalkv.client.DatabaseException;

/** The cluster's state excludes a step of a {@link RestoreRun}. The message says what to do. */
public final class RestoreRefusedException extends DatabaseException {
  public RestoreRefusedException(String message) {
    super(message);
  }
}
