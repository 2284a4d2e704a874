package io.intervalkv.gateway;

import io.grpc.Status;

/**
 * The events of one call. All of them run on the loop of the call's session. A call that is refused
 * when it opens stays on gRPC's thread instead, and must use only the thread-safe methods of the
 * session.
 */
interface GatewayCall {
  void start();

  void handleRequest(EncodedRequest request);

  void handleInputEnd();

  /** Reports that the stream was cancelled, or has sent all its responses. */
  void handleStreamEnd();

  /** Reports that the caller accepts further responses. */
  default void handleReadiness() {}

  /** Ends the call for a cause that is not a transaction's result in the client. */
  void failCall(Throwable failure);

  /** Ends the call with a {@code status} other than OK, which says nothing about any outcome. */
  void closeWithoutAnswer(Status status);
}
