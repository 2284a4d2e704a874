package io.intervalkv.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** Forwards connections to a loopback port, and discards all bytes once it has seen a marker. */
final class StallingForwarder implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final ServerSocket listener = new ServerSocket(0, 50, HOST);
  private final int targetPort;
  private final String marker;
  private volatile boolean hasStalled;

  StallingForwarder(int targetPort, String marker) throws IOException {
    this.targetPort = targetPort;
    this.marker = marker;
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  boolean hasStalled() {
    return hasStalled;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(source));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source;
        Socket target = new Socket(HOST, targetPort)) {
      Thread.startVirtualThread(() -> copyBytes(target, source));
      copyBytes(source, target);
    } catch (IOException _) {
      // The target does not listen yet.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    try (target) {
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = input.read(buffer)) > 0; ) {
        if (new String(buffer, 0, length, StandardCharsets.ISO_8859_1).contains(marker)) {
          hasStalled = true;
        }
        if (!hasStalled) {
          target.getOutputStream().write(buffer, 0, length);
        }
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
