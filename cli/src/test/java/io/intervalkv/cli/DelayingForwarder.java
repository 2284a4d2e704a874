package io.intervalkv.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Forwards connections to a loopback port, and delays the bytes of their replies. */
final class DelayingForwarder implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final ServerSocket listener = new ServerSocket(0, 50, HOST);

  DelayingForwarder(int targetPort, Duration replyDelay) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(targetPort, replyDelay));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections(int targetPort, Duration replyDelay) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(HOST, targetPort);
        Thread.startVirtualThread(() -> copyBytes(client, server, Duration.ZERO));
        Thread.startVirtualThread(() -> copyBytes(server, client, replyDelay));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private static void copyBytes(Socket source, Socket target, Duration delay) {
    try (target;
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = input.read(buffer)) > 0; ) {
        byte[] bytes = Arrays.copyOf(buffer, length);
        var _ =
            executor.schedule(
                () -> {
                  target.getOutputStream().write(bytes);
                  return true;
                },
                delay.toNanos(),
                TimeUnit.NANOSECONDS);
      }
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
