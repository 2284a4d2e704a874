package io.intervalkv.server.statemachine;

import io.intervalkv.protocol.message.Request;

/**
 * The transfer of one attempt's prepares to an event loop, which a {@link Request.Reserve} has
 * announced. It distinguishes a client on a slow link from a dead one.
 */
public interface PrepareUpload {
  /** The assumed rate, 10 MB/s, of an upload whose progress a participant cannot observe. */
  long UNOBSERVED_NANOS_PER_BYTE = 100;

  /**
   * Returns whether the connection has format 7. A client of 0.3.0 announces only its large
   * prepares, and a proxy of 0.3.0 passes no progress on.
   */
  boolean isObservable();

  /** Returns the {@link Responder#getConnectionId} of the announcement. */
  long getConnectionId();

  /**
   * Returns the monotonic time of the announcement, or of the last part of a frame that its
   * connection has received since. The prepares may be that frame, or wait behind it. The time
   * stops when the client's timeout has expired.
   */
  long getProgressNanos();
}
