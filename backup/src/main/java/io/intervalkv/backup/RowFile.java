package io.intervalkv.backup;

import java.io.IOException;

/**
 * A sequence of blocks that one thread of a restore reads. Its offsets are the same in each run.
 */
interface RowFile {
  long getEndOffset();

  /** Visits the block at {@code offset}, and possibly some of the following ones. */
  void visitBlocks(long offset, BlockFormat.BlockVisitor visitor)
      throws IOException, InterruptedException;

  /** Names the source of the block at {@code offset}, for an error message. */
  String describeBlockAt(long offset);

  default boolean hasBlock(long offset) {
    return offset < getEndOffset();
  }
}
