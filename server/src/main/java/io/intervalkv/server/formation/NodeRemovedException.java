package io.intervalkv.server.formation;

/** The node is no member of its cluster any more, so starting it again has no use. */
public final class NodeRemovedException extends NodeStartupException {
  NodeRemovedException(String message) {
    super(message);
  }
}
