package io.intervalkv.transport.netty;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates TCP ports on the loopback interface for temporary clusters.
 *
 * <p>A port is unbound until its node starts, and while that node is stopped. The UDP port with the
 * same number serves as a lock, so that allocators in other processes do not select it meanwhile.
 */
public final class PortAllocator {
  public static final String HOST = "127.0.0.1";

  // Below the ephemeral range, where an outgoing connection could take a stopped node's port.
  private static final int MIN_PORT = 10_000;
  private static final int BLOCK_COUNT = 10;

  /** Only every second block is used, so that a server may also listen this far above its port. */
  private static final int BLOCK_SIZE = 1000;

  private static final int MAX_ATTEMPT_COUNT = 100;

  /** A process keeps the locks of its most recent allocations, until it exits. */
  private static final int MAX_LOCK_COUNT = 256;

  private static final Queue<DatagramSocket> LOCKS = new ArrayDeque<>();

  private PortAllocator() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static synchronized int allocateRange(int portCount) throws IOException {
    IOException lastException = null;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      int blockStart = MIN_PORT + 2 * BLOCK_SIZE * random.nextInt(BLOCK_COUNT);
      int basePort = blockStart + random.nextInt(BLOCK_SIZE - portCount);
      try {
        for (int port = basePort; port < basePort + portCount; port++) {
          lockPort(port);
          checkFree(port);
        }
        return basePort;
      } catch (IOException exception) {
        lastException = exception;
      }
    }
    throw new IOException(
        "found no " + portCount + " consecutive free ports on " + HOST + ": " + lastException);
  }

  /** Throws if a server could not listen on {@code port}. */
  public static void checkFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(createAddress(port));
    }
  }

  private static InetSocketAddress createAddress(int port) throws IOException {
    return new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), port);
  }

  private static void lockPort(int port) throws IOException {
    LOCKS.add(new DatagramSocket(createAddress(port)));
    if (LOCKS.size() > MAX_LOCK_COUNT) {
      LOCKS.remove().close();
    }
  }
}
