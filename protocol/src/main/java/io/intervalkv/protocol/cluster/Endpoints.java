package io.intervalkv.protocol.cluster;

import java.util.Objects;

/**
 * An endpoint is one event loop of one node, packed into an {@code int}. Connections end at
 * endpoints, and a replica's Raft member id is the endpoint that owns it.
 */
public final class Endpoints {
  /** Not an endpoint: node ids start at 1. */
  public static final int NONE = 0;

  public static final int MAX_LOOP_COUNT = 256;

  private Endpoints() {}

  public static int createEndpoint(int nodeId, int loopIndex) {
    return nodeId * MAX_LOOP_COUNT + Objects.checkIndex(loopIndex, MAX_LOOP_COUNT);
  }

  public static int getNodeId(int endpoint) {
    return endpoint / MAX_LOOP_COUNT;
  }

  public static int getLoopIndex(int endpoint) {
    return endpoint % MAX_LOOP_COUNT;
  }

  public static String formatEndpoint(int endpoint) {
    return "node " + getNodeId(endpoint) + " loop " + getLoopIndex(endpoint);
  }
}
