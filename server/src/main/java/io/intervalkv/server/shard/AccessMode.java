package io.intervalkv.server.shard;

import io.intervalkv.protocol.message.KeyAccess;

/** How an attempt uses a key. Readers share a key with readers, and adders with adders. */
enum AccessMode {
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
