package io.intervalkv.server.formation;

/** A node cannot start with its settings or its data directory. The message is for the operator. */
public sealed class NodeStartupException extends RuntimeException
    permits MissingLoopsException, NodeRemovedException {
  public NodeStartupException(String message) {
    super(message);
  }

  public NodeStartupException(String message, Throwable cause) {
    super(message, cause);
  }
}
