package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.internal.read.BufferedWrite;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one attempt knows about one key. */
public final class KeyEntry {
  /** A common order of acquisition prevents deadlocks within a shard. */
  static final Comparator<KeyEntry> CLAIM_ORDER =
      Comparator.<KeyEntry, Boolean>comparing(entry -> !entry.isClaimed)
          .thenComparing(entry -> !entry.isExclusive)
          .thenComparing(entry -> entry.key);

  static final int NO_CALL = -1;

  /** The first {@code scanCount} scans of the attempt precede a change of {@code wasDeleted}. */
  private record DeleteChange(int scanCount, boolean wasDeleted, @Nullable DeleteChange previous) {}

  public final Key key;

  /** Guarded by the AccessSet, and constant once it is sealed. */
  public @Nullable BufferedWrite write;

  /**
   * Guarded by the AccessSet. Lets a pending scan ignore later writes without a copy of the
   * deletes.
   */
  private @Nullable DeleteChange lastChange;

  // Confined to the event loop.
  public boolean isRequested;
  public @Nullable ReadResult read;

  /** The first read predicts that a write of the key must commit above this version. */
  public long maxReaderVersion;

  /** Whether the first read of the key asks for its intent. */
  public boolean isClaimed;

  /** Whether it does so because the attempt is known to write the key. */
  boolean isExclusive;

  /** The index of the call that first read the key, if that call read no key for update. */
  int plainCallIndex = NO_CALL;

  /** Whether the application has seen {@code read}, so that the commit must validate it. */
  boolean isObserved;

  KeyEntry(Key key) {
    this.key = key;
  }

  /** Sets {@link #write}, after the attempt has begun {@code scanCount} scans. */
  void setWrite(BufferedWrite newWrite, int scanCount) {
    boolean wasDeleted = write != null && write.isDelete();
    if (wasDeleted != newWrite.isDelete()
        && scanCount > (lastChange == null ? 0 : lastChange.scanCount)) {
      lastChange = new DeleteChange(scanCount, wasDeleted, lastChange);
    }
    write = newWrite;
  }

  /** Returns whether the key was deleted when the scan with {@code scanIndex} began. */
  boolean wasDeleted(int scanIndex) {
    boolean isDeleted = write != null && write.isDelete();
    for (DeleteChange change = lastChange;
        change != null && change.scanCount > scanIndex;
        change = change.previous) {
      isDeleted = change.wasDeleted;
    }
    return isDeleted;
  }

  /**
   * Returns why an add fails, as far as the observed read and the own writes determine it, or null.
   */
  CommitResult.@Nullable Aborted findViolation() {
    if (write == null) {
      return null;
    }
    CommitResult.Aborted violation =
        isObserved && read != null
            ? BufferedWrite.findViolation(
                key, read.value(), write.isOverwrite() ? write.overwrittenAdd() : write.add())
            : null;
    return violation == null && write.isOverwrite()
        ? BufferedWrite.findViolation(key, write.value(), write.add())
        : violation;
  }

  /**
   * Returns null if the key was neither written nor observed. Requires that there is no violation.
   */
  public @Nullable KeyAccess createAccess() {
    ReadResult observedRead = isObserved ? read : null;
    if (write == null) {
      return observedRead == null
          ? null
          : new KeyAccess(key, observedRead.writeVersion(), false, null);
    }
    if (observedRead != null) {
      return new KeyAccess(
          key, observedRead.writeVersion(), true, write.computeValue(key, observedRead.value()));
    }
    return write.isOverwrite()
        ? new KeyAccess(key, KeyAccess.NOT_READ, true, write.computeValue(key, null))
        : new KeyAccess(key, Objects.requireNonNull(write.add()));
  }
}
