package io.intervalkv.bench.cluster;

import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;

/** Checks that every node accepts connections. */
final class ReadinessProbe implements AutoCloseable {
  private final List<NodeAddress> addresses;
  private String lastProblem = "no node was contacted";

  ReadinessProbe(String connectString) {
    addresses = NodeAddress.parseList(connectString);
  }

  boolean isReady() {
    for (NodeAddress address : addresses) {
      try {
        new Socket(InetAddress.ofLiteral(address.host()), address.port()).close();
      } catch (IOException exception) {
        lastProblem = address + ": " + exception.getMessage();
        return false;
      }
    }
    return true;
  }

  String getLastProblem() {
    return lastProblem;
  }

  @Override
  public void close() {}
}
