package io.intervalkv.storage.engine;

import java.util.concurrent.TimeUnit;

/**
 * Divides the free space of a node's disk among its uses. Each use must leave a floor of free space
 * to those of a higher priority, so a filling disk stops them from the lowest priority on. No other
 * class has a threshold of free space. See journal/disk-budget.md.
 *
 * @param loopCount the loops that may share the disk, in equal parts
 * @param writtenBytesPerSecond the recent rate of the entries of all loops
 */
public record DiskBudget(DiskSpace space, int loopCount, long writtenBytesPerSecond) {
  /** The uses of free space, from the highest priority to the lowest. */
  public enum Use {
    /** The log, and the flushes that let it be truncated. */
    LOG,
    /** A compaction that returns the space of deleted rows. */
    COLLECTION,
    /** Any other compaction. */
    COMPACTION,
    /** The repair of a voter, and the copy of a damaged database. */
    REPAIR,
    /** Superseded versions that are more than a few seconds old. */
    VERSIONS,
    /** The entries that only a quorum with an incomplete replica holds, and any spare segments. */
    UNSECURED_LOG,
    /** The versions of pinned snapshots. Its floor is the <em>reserve</em>. */
    PINS,
    /** New replicas, the log of absent members, and garbage whose collection can wait. */
    SPARE
  }

  /** More than a compaction writes between two measurements of an almost full disk. */
  private static final long COLLECTION_FLOOR_BYTES = 8L << 20;

  /** A log segment. It is below the space with which a node restarts. */
  public static final long COMPACTION_FLOOR_BYTES = 32L << 20;

  /** Also covers the writes between two steps of a repair. */
  private static final long MIN_REPAIR_FLOOR_BYTES = 48L << 20;

  /** A log segment and a flush. */
  private static final long MIN_LOOP_BYTES = 128L << 20;

  /** The output of a compaction. */
  private static final long MAX_LOOP_BYTES = 1L << 30;

  /** The writes for which space must remain while the space of an ended pin returns. */
  public static final long RECLAMATION_SECONDS = 60;

  /** For a disk that cannot be measured. */
  public static final DiskBudget UNLIMITED =
      new DiskBudget(new DiskSpace(Long.MAX_VALUE, Long.MAX_VALUE), 1, 0);

  /** Returns what one loop may still write for {@code use}, which is negative below its floor. */
  public long computeLoopBytes(Use use) {
    return computeNodeBytes(use) / loopCount;
  }

  /** Is {@link #computeLoopBytes} for all loops together. */
  public long computeNodeBytes(Use use) {
    return space.freeBytes() - computeFloorBytes(use);
  }

  public boolean hasSpace(Use use) {
    return computeNodeBytes(use) >= 0;
  }

  /** Returns the budget after each loop has written {@code loopBytes} more. */
  public DiskBudget deductLoopBytes(long loopBytes) {
    return new DiskBudget(
        new DiskSpace(space.freeBytes() - loopCount * loopBytes, space.sizeBytes()),
        loopCount,
        writtenBytesPerSecond);
  }

  /** Returns the free space that {@code use} must leave. */
  public long computeFloorBytes(Use use) {
    long reserveBytes = computeReserveBytes();
    return switch (use) {
      case LOG -> 0;
      case COLLECTION -> loopCount * COLLECTION_FLOOR_BYTES;
      case COMPACTION -> loopCount * COMPACTION_FLOOR_BYTES;
      case REPAIR -> Math.max(loopCount * MIN_REPAIR_FLOOR_BYTES, reserveBytes / 4);
      case VERSIONS -> reserveBytes / 2;
      case UNSECURED_LOG -> reserveBytes / 4 * 3;
      case PINS -> reserveBytes;
      // The chunks of a copy that are in memtables do not use the disk yet.
      case SPARE -> reserveBytes + Math.min(loopCount * MIN_LOOP_BYTES, space.sizeBytes() / 8);
    };
  }

  /**
   * A node with few writes has no large compactions soon, so a backup of its almost full disk still
   * completes.
   */
  private long computeReserveBytes() {
    long temporaryBytes =
        Math.clamp(
            writtenBytesPerSecond * TimeUnit.HOURS.toSeconds(1),
            loopCount * MIN_LOOP_BYTES,
            loopCount * MAX_LOOP_BYTES);
    return Math.min(temporaryBytes, space.sizeBytes() / 4)
        + RECLAMATION_SECONDS * writtenBytesPerSecond;
  }
}
