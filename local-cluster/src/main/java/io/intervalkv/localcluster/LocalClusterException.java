package io.intervalkv.localcluster;

/** A local cluster could not be started, stopped or signaled. The message names the cause. */
public final class LocalClusterException extends RuntimeException {
  public LocalClusterException(String message) {
    super(message);
  }

  public LocalClusterException(String message, Throwable cause) {
    super(message, cause);
  }
}
