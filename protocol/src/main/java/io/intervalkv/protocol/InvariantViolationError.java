package io.intervalkv.protocol;

/** Internal state is inconsistent. A node stops instead of continuing with it. */
public final class InvariantViolationError extends Error {
  public InvariantViolationError(String message) {
    super(message);
  }
}
