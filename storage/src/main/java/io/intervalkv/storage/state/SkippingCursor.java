package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.ForwardingCursor;
import java.util.Arrays;

/**
 * A row cursor that omits the {@link DeletedRange}s at or below one version. It ends each seek of
 * the engine at the next range, so the engine does not step over its own deletion markers there.
 */
final class SkippingCursor extends ForwardingCursor {
  private final DeletedRangeIndex index;
  private final long version;
  private long maxSkippedVersion;

  /** The caller's bound in the direction of the last seek. */
  private byte[] finalBound = {};

  /** The bound of the engine's last seek in that direction. */
  private byte[] seekBound = {};

  /** The engine must have all rows at or below {@code version} that the caller reads. */
  SkippingCursor(EngineCursor rowCursor, DeletedRangeIndex index, long version) {
    super(rowCursor);
    this.index = index;
    this.version = version;
  }

  /** Returns a version at or above those of all omitted entries, or 0. */
  long getMaxSkippedVersion() {
    return maxSkippedVersion;
  }

  @Override
  public boolean seek(byte[] startKey, byte[] endKey) {
    seekBound = startKey;
    finalBound = endKey;
    return continueForward();
  }

  @Override
  public boolean next() {
    return super.next() || continueForward();
  }

  private boolean continueForward() {
    while (isBelow(seekBound, finalBound)) {
      byte[] startKey = seekBound;
      DeletedRange range = index.findNextRange(startKey);
      if (range == null) {
        seekBound = finalBound;
      } else if (range.maxVersion() > version) {
        seekBound = range.endKey();
      } else if (isBelow(startKey, range.startKey())) {
        seekBound = range.startKey();
      } else {
        maxSkippedVersion = Math.max(maxSkippedVersion, range.maxVersion());
        seekBound = range.endKey();
        continue;
      }
      if (super.seek(startKey, isBelow(seekBound, finalBound) ? seekBound : finalBound)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean seekLast(byte[] startKey, byte[] endKey) {
    seekBound = endKey;
    finalBound = startKey;
    return continueBackward();
  }

  @Override
  public boolean previous() {
    return super.previous() || continueBackward();
  }

  private boolean continueBackward() {
    while (isBelow(finalBound, seekBound)) {
      byte[] endKey = seekBound;
      DeletedRange range = index.findPreviousRange(endKey);
      if (range == null) {
        seekBound = finalBound;
      } else if (range.maxVersion() > version) {
        seekBound = range.startKey();
      } else if (isBelow(range.endKey(), endKey)) {
        seekBound = range.endKey();
      } else {
        maxSkippedVersion = Math.max(maxSkippedVersion, range.maxVersion());
        seekBound = range.startKey();
        continue;
      }
      if (super.seekLast(isBelow(finalBound, seekBound) ? seekBound : finalBound, endKey)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isBelow(byte[] firstKey, byte[] secondKey) {
    return Arrays.compareUnsigned(firstKey, secondKey) < 0;
  }
}
