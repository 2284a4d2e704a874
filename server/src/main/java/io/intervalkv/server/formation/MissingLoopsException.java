package io.intervalkv.server.formation;

/** The cluster map lists more loops for this node than it runs. */
public final class MissingLoopsException extends NodeStartupException {
  private final int requiredLoopCount;

  MissingLoopsException(String message, int requiredLoopCount) {
    super(message);
    this.requiredLoopCount = requiredLoopCount;
  }

  public int getRequiredLoopCount() {
    return requiredLoopCount;
  }
}
