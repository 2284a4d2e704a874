package io.intervalkv.verification;

/** The nodes of a local cluster did not recover from a fault, or refused a valid change. */
final class NodeFailureException extends RuntimeException {
  NodeFailureException(String message) {
    super(message);
  }
}
