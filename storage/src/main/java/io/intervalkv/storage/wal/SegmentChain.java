package io.intervalkv.storage.wal;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of a log, as its event loop sees them. It selects the segment for each batch, and
 * prepares and releases segments in the background, so that no batch waits for a directory change.
 */
final class SegmentChain {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentChain.class);

  /**
   * The next segment is prepared once the active one is filled to this fraction, so that a log with
   * almost no traffic never pays for preallocation.
   */
  private static final int PREPARATION_FILL_DIVISOR = 32;

  private final LogSettings settings;
  private final LogState state;
  private final SegmentFiles files;
  private final BlockingExecutor backgroundExecutor;

  /** In log order. The last one is active. */
  private final List<Segment> segments;

  private @Nullable Segment nextSegment;

  /** Whether the last segment of the manifest is a damaged spare, which the next one replaces. */
  private boolean isSpareDiscarded;

  private boolean isSpaceLow;
  private boolean isFreeFileDeletionDue;
  private boolean isMaintenanceRunning;
  private long durableAddress;

  /** The lowest address that recovery would need, given the durable batches only. */
  private long requiredAddress;

  private int damageCount;

  SegmentChain(
      LogSettings settings,
      LogState state,
      SegmentFiles files,
      BlockingExecutor backgroundExecutor,
      List<Segment> usedSegments,
      Segment activeSegment) {
    this.settings = settings;
    this.state = state;
    this.files = files;
    this.backgroundExecutor = backgroundExecutor;
    segments = new ArrayList<>(usedSegments);
    durableAddress = segments.isEmpty() ? 0 : getEndAddress();
    activeSegment.startAddress = durableAddress;
    segments.add(activeSegment);
  }

  /** Returns the address of the next batch. */
  long getEndAddress() {
    return segments.getLast().getEndAddress();
  }

  long getDurableAddress() {
    return durableAddress;
  }

  /** Returns the segment for the next batch. The active one grows until the next one is ready. */
  Segment selectSegment(int batchBytes) {
    Segment activeSegment = segments.getLast();
    boolean isPreallocated = activeSegment.initialFileBytes >= settings.segmentBytes();
    int writeBytes = activeSegment.alignSize(batchBytes) + activeSegment.getTerminatorBytes();
    if (nextSegment != null
        && (!isPreallocated
            || activeSegment.isDamaged
            || activeSegment.getEndOffset() + writeBytes > settings.segmentBytes())) {
      nextSegment.startAddress = activeSegment.getEndAddress();
      segments.add(nextSegment);
      nextSegment = null;
    }
    return segments.getLast();
  }

  /** Returns the segments in log order. */
  List<Segment> listSegments() {
    return List.copyOf(segments);
  }

  /** Returns the prepared segment, which holds no batch yet, or null. */
  @Nullable Segment findSpareSegment() {
    return nextSegment;
  }

  int getDamageCount() {
    return damageCount;
  }

  boolean hasDamagedSegment() {
    for (int index = 0; index < segments.size(); index++) {
      if (segments.get(index).isDamaged) {
        return true;
      }
    }
    return false;
  }

  boolean isSegmentReleaseDue() {
    return segments.stream().anyMatch(Segment::isReleaseDue);
  }

  /** Loses nothing if all entries that the state lacks are also in memory. */
  void markDamaged(Segment segment, RuntimeException cause) {
    if (segment.equals(nextSegment)) {
      LOGGER.error("{}. The segment holds no batch, and is replaced", cause.getMessage());
      nextSegment = null;
      isSpareDiscarded = true;
      damageCount++;
      startMaintenance();
    } else if (!segment.isDamaged && segments.contains(segment)) {
      LOGGER.error(
          "{}. The segment is released after the next flush of the state", cause.getMessage());
      segment.isDamaged = true;
      damageCount++;
      startMaintenance();
    }
  }

  /** Returns the segment that holds {@code address}. */
  Segment findSegment(long address) {
    for (Segment segment : segments) {
      if (address >= segment.startAddress && address < segment.getEndAddress()) {
        return segment;
      }
    }
    throw new InvariantViolationError("no segment holds address=" + address);
  }

  /** Records that all submitted batches are durable and need nothing below {@code address}. */
  void markDurable(long address) {
    durableAddress = getEndAddress();
    requiredAddress = Math.min(address, durableAddress);
    startMaintenance();
  }

  /** Returns the address below which no segment is retained for followers, or 0. */
  long getRetentionAddress() {
    return findRetentionAddress(settings.retainedBytes());
  }

  private long findRetentionAddress(long minRetainedBytes) {
    long retainedBytes = 0;
    for (int index = segments.size() - 1; index > 0; index--) {
      Segment segment = segments.get(index);
      retainedBytes += segment.getFileBytes();
      // The first batch of the oldest remaining segment must be durable: it holds the checkpoint.
      if ((retainedBytes >= minRetainedBytes || segments.get(index - 1).isReleaseDue())
          && segment.startAddress < durableAddress) {
        return segment.startAddress;
      }
    }
    return 0;
  }

  /** See {@link WriteAheadLog#setSpaceLow}. */
  void setSpaceLow(boolean newValue) {
    if (isSpaceLow != newValue) {
      isSpaceLow = newValue;
      isFreeFileDeletionDue = newValue;
      startMaintenance();
    }
  }

  /** Starts a background task if a segment is due to be released or prepared. */
  void startMaintenance() {
    if (!isMaintenanceRunning) {
      releaseSegments();
    }
    if (!isMaintenanceRunning && isFreeFileDeletionDue) {
      isFreeFileDeletionDue = false;
      isMaintenanceRunning = true;
      backgroundExecutor.submit(
          () -> {
            files.deleteExcessFreeFiles();
            return true;
          },
          _ -> finishMaintenance());
    }
    Segment activeSegment = segments.getLast();
    if (!isMaintenanceRunning
        && nextSegment == null
        && (activeSegment.isDamaged
            || isSpareDiscarded
            || durableAddress - activeSegment.startAddress
                >= settings.segmentBytes() / PREPARATION_FILL_DIVISOR)) {
      isMaintenanceRunning = true;
      boolean isReplacement = isSpareDiscarded;
      isSpareDiscarded = false;
      backgroundExecutor.submit(
          () -> {
            if (isReplacement) {
              files.removeLastSegment();
            }
            return files.addSegment(true);
          },
          segment -> {
            nextSegment = segment;
            finishMaintenance();
          });
    }
  }

  private void releaseSegments() {
    long limitAddress =
        Math.min(requiredAddress, isSpaceLow ? findRetentionAddress(0) : getRetentionAddress());
    int releasedCount = 0;
    while (releasedCount < segments.size() - 1
        && segments.get(releasedCount).getEndAddress() <= limitAddress
        && segments.get(releasedCount).readerCount == 0) {
      releasedCount++;
    }
    if (releasedCount == 0) {
      return;
    }
    segments.subList(0, releasedCount).clear();
    isFreeFileDeletionDue = isSpaceLow;
    Segment firstSegment = segments.getFirst();
    state.groups.values().forEach(group -> group.dropEntriesBelow(firstSegment.startAddress));
    isMaintenanceRunning = true;
    backgroundExecutor.submit(
        () -> {
          files.releaseSegmentsBelow(firstSegment.number);
          return firstSegment;
        },
        _ -> finishMaintenance());
  }

  private void finishMaintenance() {
    isMaintenanceRunning = false;
    startMaintenance();
  }
}
