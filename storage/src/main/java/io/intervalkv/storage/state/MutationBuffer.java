package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of the entries that one replica has applied since its last batch. The event loop
 * fills it, and then shares it with the writer thread. It keeps few objects alive, because each one
 * that survives a young collection lengthens the pause.
 */
final class MutationBuffer {
  final RowBuffer rows;

  /** Set when the buffer is sealed. */
  VoteTable.Changes voteChanges = VoteTable.Changes.NONE;

  final OutcomeBuffer outcomes;
  @Nullable Encodable header;

  /** Run on the loop once the engine has this buffer. */
  final List<Runnable> writeCallbacks = new ArrayList<>();

  /** An estimate of the memory use. */
  long sizeBytes;

  /**
   * @param rows an empty buffer
   */
  MutationBuffer(RowBuffer rows, SlabPool slabPool) {
    this.rows = rows;
    this.outcomes = new OutcomeBuffer(slabPool);
  }

  /** Ends the use of this buffer on all threads. {@link #rows} can be used again. */
  void releaseMemory() {
    rows.clearRows();
    outcomes.releaseSlabs();
  }

  void addRow(RowSlice row, int hash) {
    rows.addRow(row, hash);
    sizeBytes +=
        RowBuffer.ROW_OVERHEAD_BYTES + row.key.getSizeBytes() + Math.max(row.valueLength, 0);
  }
}
