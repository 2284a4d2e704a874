package io.intervalkv.server.peer;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks on demand that a responsive peer accepts a connection for requests. Pings do not show
 * this, because the peer may have opened their connection, or a firewall may block only new ones.
 */
final class PortProbe implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PortProbe.class);

  /** The timeout of the first attempt, and the shortest interval between two attempts. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_DOUBLING_COUNT = 3;

  /** The first attempt may share a socket that an earlier outage has broken. */
  private static final int MIN_FAILURE_COUNT = 2;

  /** A node answers it at once, also during an overload. */
  private static final RequestFrame REQUEST =
      new RequestFrame(1, 0, 0, new Request.GetClusterMap());

  /** It and its reply exceed a jumbo frame. A node of format 6 answers with a short failure. */
  private static final RequestFrame LARGE_REQUEST =
      new RequestFrame(
          RequestFrame.PROBE_ID,
          Integer.MAX_VALUE,
          0,
          new Request.Read(
              0,
              Request.Read.LATEST,
              IntStream.range(0, 4)
                  .mapToObj(index -> Key.of(Integer.toString(index).repeat(2500)))
                  .map(key -> key.withNamespace(Key.PROBE_NAMESPACE))
                  .toList()));

  private final String peerName;
  private final Function<ConnectionListener, Connection> dialer;
  private @Nullable Connection connection;
  private long remainingNanos;
  private int failureCount;
  private boolean isRunning;
  private RequestFrame request = REQUEST;
  private boolean hasFailed;

  PortProbe(String peerName, Function<ConnectionListener, Connection> dialer) {
    this.peerName = peerName;
    this.dialer = dialer;
  }

  /** Lets later ticks connect until the peer has answered. */
  void startProbing() {
    isRunning = true;
  }

  /**
   * Like {@link #startProbing}, but also fails on a path that loses only large packets, in either
   * direction.
   */
  void startProbingWithLargeRequest() {
    request = LARGE_REQUEST;
    isRunning = true;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Counts ticks, so that a stall of this loop is no failure of the peer. */
  void tick(long tickNanos) {
    remainingNanos -= tickNanos;
    if (!isRunning || remainingNanos > 0) {
      return;
    }
    if (connection != null) {
      connection.close();
      failureCount++;
    }
    if (failureCount >= MIN_FAILURE_COUNT && !hasFailed) {
      hasFailed = true;
      LOGGER.warn(
          "{} sends pings, but accepts no connection from this node. Check its address, its"
              + " firewall and the MTU of its link",
          peerName);
    }
    remainingNanos = MIN_TIMEOUT_NANOS << Math.min(failureCount, MAX_DOUBLING_COUNT);
    connection = dialer.apply(this);
    connection.send(request);
  }

  /** Discards the attempts so far, and keeps the result of {@link #hasFailed}. */
  void resetAttempts() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    failureCount = 0;
    remainingNanos = Math.min(remainingNanos, MIN_TIMEOUT_NANOS);
  }

  @Override
  public void handleFrame(BinaryReader frame) {
    if (hasFailed) {
      LOGGER.info("{} accepts connections again", peerName);
    }
    hasFailed = false;
    isRunning = false;
    request = REQUEST;
    resetAttempts();
  }

  /** The attempt counts as failed at its timeout, which paces the next one. */
  @Override
  public void handleClose(String reason, boolean isRefused) {}
}
