package io.intervalkv.client;

/** A feed no longer has the requested changes. The consumer must start again from a snapshot. */
public final class FeedExpiredException extends DatabaseException {
  public FeedExpiredException(String message) {
    super(message);
  }
}
