package io.intervalkv.storage.file;

/** Where a scrub of numbered files continues: in the first file from {@code fileNumber} on. */
public record ScrubPosition(long fileNumber, long fileOffset) {
  public static final ScrubPosition START = new ScrubPosition(0, 0);

  /** Returns the offset at which to continue in the file {@code foundNumber}. */
  public long getOffsetIn(long foundNumber) {
    return foundNumber == fileNumber ? fileOffset : 0;
  }
}
