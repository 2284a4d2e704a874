package io.intervalkv.localcluster;

import io.intervalkv.transport.netty.PortAllocator;
import java.io.IOException;

/** Selects the TCP ports of local clusters. */
public final class LoopbackPorts {
  public static final String HOST = PortAllocator.HOST;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findFreeRange(int portCount) {
    try {
      return PortAllocator.allocateRange(portCount);
    } catch (IOException exception) {
      throw new LocalClusterException("cannot allocate ports: " + exception.getMessage());
    }
  }
}
