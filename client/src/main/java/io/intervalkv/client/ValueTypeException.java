package io.intervalkv.client;

import io.intervalkv.protocol.Key;

/** A counter was read as a byte string, or the reverse. The transaction stays usable. */
public final class ValueTypeException extends DatabaseException {
  private final transient Key key;

  public ValueTypeException(Key key, String detail) {
    super("key " + key + " " + detail);
    this.key = key;
  }

  public Key getKey() {
    return key;
  }
}
