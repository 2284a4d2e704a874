package io.intervalkv.verification.load;

import io.intervalkv.verification.history.Event;
import org.jspecify.annotations.Nullable;

/** Makes calls with an idempotency key, through the Java client or through a gateway. */
interface IdempotentCaller {
  String SCOPE = "verify";

  /**
   * The end of one call.
   *
   * @param response null after a failure
   * @param isMismatch whether the failure said that the key was used with other content
   * @param isFenced whether the failure said that the request has not committed, and that no
   *     earlier attempt can
   */
  record Result(
      Event.@Nullable Response response,
      boolean hasRunBody,
      boolean isMismatch,
      boolean isFenced) {}

  /** Thrown by a body to end its call without a commit. */
  final class RollbackException extends RuntimeException {}

  /** Records the attempts of the call. The result that a commit stores is the attempt's id. */
  Result callWithKey(
      Request<RecordedTransaction> request, long requestId, String keyName, byte[] content);
}
