package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one attempt knows about one key. */
final class KeyEntry {
  final Key key;

  /** Guarded by the AccessSet, and constant once it is sealed. */
  @Nullable BufferedWrite write;

  // Confined to the event loop.
  boolean isRequested;
  @Nullable ReadResult read;

  /** Whether the first read of the key asks for its intent. */
  boolean isClaimed;

  /** Whether the application has seen {@code read}, so that the commit must validate it. */
  boolean isShown;

  KeyEntry(Key key) {
    this.key = key;
  }

  /**
   * Returns why an add fails, as far as the shown read and the own writes determine it, or null.
   */
  CommitResult.@Nullable Aborted findViolation() {
    if (write == null) {
      return null;
    }
    CommitResult.Aborted violation =
        isShown && read != null
            ? BufferedWrite.findViolation(
                key, read.value(), write.isOverwrite() ? write.overwrittenAdd() : write.add())
            : null;
    return violation == null && write.isOverwrite()
        ? BufferedWrite.findViolation(key, write.value(), write.add())
        : violation;
  }

  /** Returns null if the key was neither written nor shown. Requires that there is no violation. */
  @Nullable KeyAccess createAccess() {
    ReadResult shownRead = isShown ? read : null;
    if (write == null) {
      return shownRead == null ? null : new KeyAccess(key, shownRead.writeVersion(), false, null);
    }
    if (shownRead != null) {
      return new KeyAccess(
          key, shownRead.writeVersion(), true, write.computeValue(key, shownRead.value()));
    }
    return write.isOverwrite()
        ? new KeyAccess(key, KeyAccess.NOT_READ, true, write.computeValue(key, null))
        : new KeyAccess(key, Objects.requireNonNull(write.add()));
  }
}
