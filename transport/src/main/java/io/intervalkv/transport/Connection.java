package io.intervalkv.transport;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.transport.diagnostics.Trace;

/**
 * A bidirectional stream of frames, confined to one event loop. It shares a socket with the other
 * connections between the two processes, but has its own flow control. Users must tolerate lost,
 * duplicated and reordered frames: reconnects cause all three, and the simulator injects them.
 */
public interface Connection {
  /**
   * Encodes {@code frame} at once. All frames of one loop iteration share one socket write. Frames
   * are queued during the handshake, and discarded once the connection is closed. The writer has
   * the negotiated format version; during the handshake, a frame is encoded once for each
   * candidate.
   */
  void send(Encodable frame);

  /**
   * Ends a proxy's wait for further frames to the same session. The frames of other connections
   * need no such call.
   */
  default void flush() {}

  /**
   * Sends {@code trace} ahead of the frames of this loop iteration, or drops it. It has no effect
   * on their timing.
   */
  default void sendTrace(Trace trace) {}

  /** Returns the bytes that were sent but that the socket has not accepted yet. */
  long getQueuedBytes();

  /**
   * Returns the monotonic time at which either side last received a part of a large frame, or 0. On
   * a slow link, that is the only sign of progress for seconds.
   */
  default long getProgressNanos() {
    return 0;
  }

  /** Raises the other side's {@link #getProgressNanos}. A proxy passes progress on this way. */
  default void reportProgress() {}

  /** Returns the other side, or the session on whose behalf a proxy has connected. */
  RequestOrigin getOrigin();

  /** Closes the connection. The local listener is not notified. */
  void close();

  /**
   * Like {@link #close}, with the arguments for the other side's {@link
   * ConnectionListener#handleClose}. If the connecting side refuses, later connections get a new
   * socket, also behind a proxy, because this one may lead to a replaced machine.
   */
  default void closeWithReason(String reason, boolean isRefused) {
    close();
  }
}
