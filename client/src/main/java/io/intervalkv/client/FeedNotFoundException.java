package io.intervalkv.client;

/** The namespace has no change feed, or its creation or deletion has not reached every shard. */
public final class FeedNotFoundException extends DatabaseException {
  public FeedNotFoundException(String message) {
    super(message);
  }
}
