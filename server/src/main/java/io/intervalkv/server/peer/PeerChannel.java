package io.intervalkv.server.peer;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a peer, across reconnects. Both directions share it, so that TCP
 * acknowledgements travel with data. The lower endpoint connects, and the higher one accepts.
 */
final class PeerChannel {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * An address can resolve to a paused process and to its replacement. A dial therefore has only
   * this fraction of the timeout, except for one in this many, which a slow handshake needs.
   */
  private static final int SHORT_DIAL_DIVISOR = 4;

  /** Above this, frames are dropped. It exceeds the largest frame. */
  private static final long MAX_QUEUED_BYTES = 2L * Limits.MAX_FRAME_BYTES;

  /** Receives the events of a channel. */
  interface Listener {
    void handleFrame(PeerFrame frame);

    void handleClose(String reason, boolean isRefused);

    /** Returns whether {@code contender}, which sent {@code ping}, may replace the connection. */
    boolean admitContender(PeerFrame.Ping ping, Connection contender);
  }

  private final EventLoop loop;
  private final @Nullable Function<ConnectionListener, Connection> dialer;
  private final Listener listener;
  private @Nullable Connection connection;

  /** An accepted connection whose frames are dropped until {@link Listener#admitContender}. */
  private @Nullable Connection contender;

  /** That of the pings on the present connection, or 0 before the first. */
  private long incarnation;

  private boolean isEstablished;
  private boolean hasActivity;
  private long silentNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long nextDialNanos;

  /** The timeouts since the last established connection. */
  private int dialTimeoutCount;

  /**
   * @param dialer opens a connection; null on the accepting side
   */
  PeerChannel(
      EventLoop loop,
      @Nullable Function<ConnectionListener, Connection> dialer,
      Listener listener) {
    this.loop = loop;
    this.dialer = dialer;
    this.listener = listener;
  }

  /**
   * Returns whether the present connection has delivered a ping. Until then, it carries only pings.
   */
  boolean isEstablished() {
    return isEstablished;
  }

  /** Returns whether a frame has arrived since the previous tick. */
  boolean hasActivity() {
    return hasActivity;
  }

  long getQueuedBytes() {
    return connection == null ? 0 : connection.getQueuedBytes();
  }

  /** Drops {@code frame} if there is no connection, or if its queue is full. */
  void sendFrame(PeerFrame frame) {
    if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      connection.send(frame);
    }
  }

  ConnectionListener acceptConnection(Connection accepted) {
    disconnect();
    connection = accepted;
    return createConnectionListener();
  }

  /** Accepts a connection without closing the present one, which may be of another process. */
  ConnectionListener acceptContender(Connection accepted) {
    closeContender();
    contender = accepted;
    ConnectionListener delegate = createConnectionListener();
    return new ConnectionListener() {
      private boolean isAdmitted;

      @Override
      public void handleFrame(BinaryReader frame) {
        if (isAdmitted) {
          delegate.handleFrame(frame);
        } else if (PeerFrame.decode(frame) instanceof PeerFrame.Ping ping
            && listener.admitContender(ping, accepted)) {
          isAdmitted = true;
          contender = null;
          disconnect();
          connection = accepted;
          deliverFrame(ping);
        }
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        if (isAdmitted) {
          delegate.handleClose(reason, isRefused);
        } else {
          contender = null;
        }
      }
    };
  }

  void closeContender() {
    if (contender != null) {
      contender.close();
      contender = null;
    }
  }

  /**
   * Closes the connection if it is known to lead to a process other than {@code peerIncarnation}.
   */
  void retainIncarnation(long peerIncarnation) {
    if (incarnation != 0 && incarnation != peerIncarnation) {
      disconnect();
    }
  }

  /**
   * Reconnects if necessary.
   *
   * @param tickNanos counts as silence if no frame has arrived. Counting ticks instead of reading
   *     the clock excludes the time in which this loop was stalled.
   * @param establishedMultiplier extends {@code baseTimeoutNanos} after the first ping
   */
  void tick(long nowNanos, long tickNanos, long baseTimeoutNanos, int establishedMultiplier) {
    if (connection != null) {
      long timeoutNanos =
          isEstablished
              ? establishedMultiplier * baseTimeoutNanos
              : isShortDial() ? baseTimeoutNanos / SHORT_DIAL_DIVISOR : baseTimeoutNanos;
      silentNanos = hasActivity ? 0 : silentNanos + tickNanos;
      hasActivity = false;
      if (silentNanos > timeoutNanos) {
        dialTimeoutCount += isEstablished ? 0 : 1;
        disconnect();
        listener.handleClose("no frame for " + timeoutNanos / 1_000_000 + " ms", false);
      }
    } else if (dialer != null && nowNanos >= nextDialNanos) {
      connection = dialer.apply(createConnectionListener());
    }
  }

  private boolean isShortDial() {
    return dialer != null && (dialTimeoutCount + 1) % SHORT_DIAL_DIVISOR != 0;
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
      resetConnection();
    }
  }

  private void resetConnection() {
    connection = null;
    backoffNanos =
        isEstablished ? MIN_BACKOFF_NANOS : Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    nextDialNanos = loop.getMonotonicNanos() + backoffNanos;
    isEstablished = false;
    incarnation = 0;
    silentNanos = 0;
  }

  private void deliverFrame(PeerFrame frame) {
    hasActivity = true;
    if (frame instanceof PeerFrame.Ping ping) {
      isEstablished = true;
      dialTimeoutCount = 0;
      incarnation = ping.incarnation();
    }
    listener.handleFrame(frame);
  }

  private ConnectionListener createConnectionListener() {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        deliverFrame(PeerFrame.decode(frame));
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        resetConnection();
        listener.handleClose(reason, isRefused);
      }
    };
  }
}
