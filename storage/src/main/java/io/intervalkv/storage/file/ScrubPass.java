package io.intervalkv.storage.file;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the files of one pass of a scrub. It excludes those that are created during the pass,
 * which would never end while they are written faster than they are verified.
 */
public final class ScrubPass {
  private long lastFileNumber = -1;

  /** Returns the entry of {@code filesByNumber} in which the pass continues, or null at its end. */
  public <T> Map.@Nullable Entry<Long, T> selectFile(
      NavigableMap<Long, T> filesByNumber, ScrubPosition position) {
    if ((lastFileNumber < 0 || position.equals(ScrubPosition.START)) && !filesByNumber.isEmpty()) {
      lastFileNumber = filesByNumber.lastKey();
    }
    return filesByNumber.headMap(lastFileNumber, true).ceilingEntry(position.fileNumber());
  }
}
