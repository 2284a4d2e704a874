package io.intervalkv.client.internal;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import org.jspecify.annotations.Nullable;

/** What one attempt knows about one key. */
final class KeyEntry {
  final Key key;

  // Guarded by the AccessSet, and constant once it is sealed.
  boolean isWritten;
  byte @Nullable [] writtenValue;

  // Confined to the event loop.
  boolean isRequested;
  @Nullable ReadResult read;

  /** Whether the application has seen {@code read}, so that the commit must validate it. */
  boolean isShown;

  KeyEntry(Key key) {
    this.key = key;
  }

  /** Returns null if the key was neither written nor shown. */
  @Nullable KeyAccess createAccess() {
    if (isShown && read != null) {
      return new KeyAccess(key, read.writeVersion(), isWritten, writtenValue);
    }
    return isWritten ? new KeyAccess(key, KeyAccess.NOT_READ, true, writtenValue) : null;
  }
}
