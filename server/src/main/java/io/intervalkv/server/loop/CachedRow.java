package io.intervalkv.server.loop;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.storage.state.StoredRow;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The latest row of a key and the versions that precede it, as a {@link RowCache} stores them. */
public class CachedRow {
  /** A result of {@link #findSuccessorVersion}: the observed version is the latest one. */
  public static final long CURRENT = Long.MAX_VALUE;

  /** A result of {@link #findSuccessorVersion}: no acceptable version has the observed value. */
  public static final long STALE = 0;

  static final long NO_POSITION = 0;
  static final int OLDER_VERSION_COUNT = 6;

  private static final long UNKNOWN_VERSION = Long.MIN_VALUE;
  private static final long[] NO_VERSIONS =
      LongStream.generate(() -> UNKNOWN_VERSION).limit(OLDER_VERSION_COUNT).toArray();

  private final Key key;
  private @Nullable StoredRow latestRow;

  /**
   * The direct predecessors of the latest row, newest first; {@code ~version} for an absent one.
   */
  private final long[] olderVersions = NO_VERSIONS.clone();

  /** Whether the row cache has the latest row, and will keep it for some time. */
  boolean isCached;

  /** Where the row cache has the value that {@link #latestRow} omits, or {@link #NO_POSITION}. */
  long valuePosition = NO_POSITION;

  public CachedRow(Key key) {
    this.key = key;
  }

  public Key getKey() {
    return key;
  }

  public boolean isLoaded() {
    return latestRow != null;
  }

  public StoredRow getLatestRow() {
    return Objects.requireNonNull(latestRow, "latestRow is not loaded");
  }

  /** Sets the first row, or the direct successor of the latest one. */
  public void addLatestRow(StoredRow row) {
    if (latestRow != null) {
      if (row.version() <= latestRow.version()) {
        throw new InvariantViolationError(
            "version=" + row.version() + " of " + key + " is not above " + latestRow.version());
      }
      System.arraycopy(olderVersions, 0, olderVersions, 1, OLDER_VERSION_COUNT - 1);
      olderVersions[0] = latestRow.isAbsent() ? ~latestRow.version() : latestRow.version();
    }
    latestRow = row;
    isCached = false;
    valuePosition = NO_POSITION;
  }

  /** Returns the array itself, which the cache fills before {@link #restoreLatestRow}. */
  long[] getOlderVersions() {
    return olderVersions;
  }

  void restoreLatestRow(StoredRow row) {
    latestRow = row;
  }

  /**
   * Finds the version that overwrote what a transaction read.
   *
   * @param observedVersion the write version that was read, or 0 for a key without a row
   * @param floorVersion the transaction commits above this version, which is at least the garbage
   *     collection version. Writes at or below it may be gone without a trace.
   * @return that version, {@link #CURRENT} or {@link #STALE}. A read that is older than the
   *     versions in memory is stale, which is safe.
   */
  public long findSuccessorVersion(long observedVersion, long floorVersion) {
    long maxVersion = Math.max(observedVersion, floorVersion);
    long successorVersion = CURRENT;
    long version = getLatestRow().version();
    boolean isAbsent = getLatestRow().isAbsent();
    for (int index = 0; version > maxVersion; index++) {
      if (index == olderVersions.length || olderVersions[index] == UNKNOWN_VERSION) {
        return STALE;
      }
      successorVersion = version;
      isAbsent = olderVersions[index] < 0;
      version = isAbsent ? ~olderVersions[index] : olderVersions[index];
    }
    boolean isObserved = version == observedVersion || (observedVersion == 0 && isAbsent);
    return isObserved ? successorVersion : STALE;
  }

  /** Returns whether the row is loaded, and the cache lacks it or is about to drop it. */
  public boolean needsCaching() {
    return isLoaded() && !isCached;
  }
}
