package io.intervalkv.bench.operations;

import java.io.IOException;

/** A way to call the store. */
interface CallInterface {
  /**
   * One finished call.
   *
   * @param durationNanos excludes the check of the result
   */
  record Call(long durationNanos, boolean isCorrect) {}

  String getName();

  default boolean supportsOperation(Operation operation) {
    return true;
  }

  Call runCall(Operation operation, Fixture fixture) throws IOException, InterruptedException;
}
