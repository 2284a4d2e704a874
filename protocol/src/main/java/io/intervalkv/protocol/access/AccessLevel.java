package io.intervalkv.protocol.access;

import java.util.Locale;

/** What a grant allows in a namespace. Each level includes the ones before it. */
public enum AccessLevel {
  NONE,
  READ,
  WRITE;

  public boolean includesLevel(AccessLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns the name that commands and messages use. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
