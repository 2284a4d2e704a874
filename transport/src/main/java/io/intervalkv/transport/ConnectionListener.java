package io.intervalkv.transport;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.diagnostics.Trace;

/** Receives a connection's events on its event loop, never during a call to the connection. */
public interface ConnectionListener {
  /**
   * Handles one frame, which is valid only during the call. A {@link MalformedDataException} from
   * this method closes the connection, and the other side is told the message.
   */
  void handleFrame(BinaryReader frame);

  /** Handles the argument of the other side's {@link Connection#sendTrace}. */
  default void handleTrace(Trace trace) {}

  /**
   * Reports that the connection failed, was refused, or was closed by the other side.
   *
   * @param isRefused whether the other side refused it with the reason in {@code reason}
   */
  void handleClose(String reason, boolean isRefused);

  /** Called occasionally while {@link Connection#getProgressNanos} rises. */
  default void handleProgress() {}

  /** Replaces {@link #handleClose} if a certificate was rejected or only one side uses TLS. */
  default void handleAuthenticationFailure(String reason) {
    handleClose(reason, false);
  }

  /**
   * Returns whether a received frame is unanswered. Other replies then wait briefly to share its
   * packet.
   */
  default boolean hasPendingReply() {
    return false;
  }

  /**
   * Returns whether the other side must pause its frames. The transport asks again periodically.
   */
  default boolean isBacklogged() {
    return false;
  }
}
