package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;

/**
 * The state of a replica's promise to count only beside one other member, at that member or at the
 * promise's arbiter. {@link #RELEASED} and {@link #FENCED} are permanent, and exclude each other.
 */
public enum PromiseStatus {
  /** The receiver cannot decide the promise, for example because it has restarted. */
  UNKNOWN,
  HELD,
  RELEASED,
  FENCED;

  private static final PromiseStatus[] VALUES = values();

  public static PromiseStatus decode(BinaryReader reader) {
    return reader.readEnum(VALUES);
  }
}
