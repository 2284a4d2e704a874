package io.intervalkv.server.shard.concurrency;

import io.intervalkv.protocol.message.KeyAccess;

/** How an attempt uses a key. Readers share a key with readers, and adders with adders. */
public enum AccessMode {
  READ,
  WRITE,
  ADD;

  static AccessMode getMode(KeyAccess access) {
    if (access.add() != null) {
      return ADD;
    }
    return access.isWrite() ? WRITE : READ;
  }

  boolean conflictsWith(AccessMode other) {
    return this != other || this == WRITE;
  }
}
