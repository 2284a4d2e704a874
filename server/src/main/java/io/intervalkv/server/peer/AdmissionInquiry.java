package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a process ask a silent peer for the admissions, although that peer is the one that connects.
 * After a replacement, the peer would only ever connect to the new machine.
 */
final class AdmissionInquiry {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** At most one is open, so a dead process leaves at most one behind. */
  private @Nullable Connection connection;

  private long lastContactNanos;

  AdmissionInquiry(long nowNanos) {
    lastContactNanos = nowNanos;
  }

  /** Returns whether the peer has been silent, and was not asked, for a whole interval. */
  boolean isInquiryDue(boolean isPeerAlive, long nowNanos) {
    boolean isDue = !isPeerAlive && nowNanos - lastContactNanos >= INTERVAL_NANOS;
    if (isPeerAlive || isDue) {
      lastContactNanos = nowNanos;
    }
    return isDue;
  }

  void sendInquiry(
      Function<ConnectionListener, Connection> dialer,
      Consumer<PeerFrame.DiskReport> reportHandler) {
    close();
    connection =
        dialer.apply(
            createListener(
                frame -> {
                  close();
                  if (frame instanceof PeerFrame.DiskReport report) {
                    reportHandler.accept(report);
                  }
                }));
    connection.send(new PeerFrame.DiskQuery(0));
  }

  ConnectionListener acceptInquiry(Connection accepted, Supplier<PeerFrame> reportFactory) {
    close();
    connection = accepted;
    return createListener(_ -> accepted.send(reportFactory.get()));
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private ConnectionListener createListener(Consumer<PeerFrame> frameHandler) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        frameHandler.accept(PeerFrame.decode(frame));
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        connection = null;
      }
    };
  }
}
