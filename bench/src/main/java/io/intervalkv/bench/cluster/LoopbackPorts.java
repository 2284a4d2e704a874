package io.intervalkv.bench.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Checks and selects TCP ports on the loopback interface. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  // Below the ephemeral range, where an outgoing connection could take a killed node's port.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findFreeRange(int portCount) {
    IOException lastException = null;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
      try {
        for (int port = basePort; port < basePort + portCount; port++) {
          checkFree(port);
        }
        return basePort;
      } catch (IOException exception) {
        lastException = exception;
      }
    }
    throw new LocalClusterException(
        "found no " + portCount + " consecutive free ports on " + HOST + ": " + lastException);
  }

  /** Throws if a server could not listen on {@code port}. */
  static void checkFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
    }
  }
}
