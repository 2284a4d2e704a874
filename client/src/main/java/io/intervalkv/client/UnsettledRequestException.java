package io.intervalkv.client;

/**
 * A call with an idempotency key failed and wrote nothing, but it could not exclude that an earlier
 * call with that key commits. Repeat the request after a backoff. The cause is the call's own
 * failure.
 */
public final class UnsettledRequestException extends OutcomeUnknownException {
  public UnsettledRequestException(long clusterId, Throwable failure) {
    this(clusterId, failure, describeFailure(failure));
  }

  /** The {@code description} of {@code failure} becomes part of the message. */
  public UnsettledRequestException(long clusterId, Throwable failure, String description) {
    super(
        TransactionId.createPlaceholder(clusterId),
        "this call wrote nothing, because it failed with " + description);
    initCause(failure);
  }

  /** The message of an application's exception may contain a value. */
  private static String describeFailure(Throwable failure) {
    return failure instanceof DatabaseException ? failure.toString() : failure.getClass().getName();
  }
}
