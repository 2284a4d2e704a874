package io.intervalkv.bench.cluster;

/** A local cluster could not be started, stopped or signaled. The message names the cause. */
public final class LocalClusterException extends RuntimeException {
  public LocalClusterException(String message) {
    super(message);
  }

  LocalClusterException(String message, Throwable cause) {
    super(message, cause);
  }
}
