package io.intervalkv.client;

import io.intervalkv.protocol.Key;

/** The idempotency key was already used for a request with other bytes. The body did not run. */
public final class IdempotencyMismatchException extends DatabaseException {
  public IdempotencyMismatchException(Key rowKey, long commitVersion) {
    super(
        "idempotency key "
            + rowKey
            + " was used for a different request, which committed at version "
            + commitVersion);
  }
}
