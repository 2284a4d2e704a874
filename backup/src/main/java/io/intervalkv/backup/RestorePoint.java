package io.intervalkv.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A version at which a backup has the whole state.
 *
 * @param segmentCount the first segments of the {@link ChangeLog} that the version needs
 */
record RestorePoint(long version, long segmentCount) {
  /** Throws unless the backup covers {@code time}. Null selects the latest time that it covers. */
  static RestorePoint selectPoint(ChangeLog changeLog, @Nullable Instant time, Consumer<String> log)
      throws IOException {
    long storedCount = changeLog.countSegments();
    long version =
        time == null ? changeLog.readWatermark(storedCount) : VersionTimes.convertToVersion(time);
    long requiredCount = changeLog.countRequiredSegments(version, storedCount);
    if (version < changeLog.readWatermark(0) || version > changeLog.readWatermark(requiredCount)) {
      throw new TransferException(
          "--at %s is outside the backup, which covers %s"
              .formatted(time, describeTimes(changeLog, storedCount)));
    }
    if (time == null && storedCount > 0) {
      log.accept(
          "selecting the end of the backup, which covers " + describeTimes(changeLog, storedCount));
    }
    return new RestorePoint(version, requiredCount);
  }

  private static String describeTimes(ChangeLog changeLog, long segmentCount) throws IOException {
    Instant firstTime = VersionTimes.convertToTime(changeLog.readWatermark(0));
    return segmentCount == 0
        ? "only " + firstTime + ", because it is not continuous"
        : firstTime
            + " through "
            + VersionTimes.convertToTime(changeLog.readWatermark(segmentCount));
  }
}
