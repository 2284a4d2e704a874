package io.intervalkv.server.formation;

/** The node is no member of its cluster any more, so starting it again has no use. */
public sealed class NodeRemovedException extends NodeStartupException
    permits NodeReplacedException {
  NodeRemovedException(String message) {
    super(message);
  }
}
