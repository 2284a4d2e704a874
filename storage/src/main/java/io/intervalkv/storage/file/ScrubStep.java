package io.intervalkv.storage.file;

import org.jspecify.annotations.Nullable;

/**
 * The result of verifying a part of one file.
 *
 * @param nextPosition null if no file was left
 */
public record ScrubStep(long verifiedBytes, @Nullable ScrubPosition nextPosition) {
  /** A step ends at the first record boundary after this size. */
  public static final int TARGET_BYTES = 1 << 20;

  public static final ScrubStep END = new ScrubStep(0, null);

  /**
   * Returns the step from {@code startOffset} to {@code endOffset} of a file of {@code fileBytes}.
   */
  public static ScrubStep createStep(
      long fileNumber, long startOffset, long endOffset, long fileBytes) {
    return new ScrubStep(
        endOffset - startOffset,
        endOffset < fileBytes
            ? new ScrubPosition(fileNumber, endOffset)
            : new ScrubPosition(fileNumber + 1, 0));
  }
}
