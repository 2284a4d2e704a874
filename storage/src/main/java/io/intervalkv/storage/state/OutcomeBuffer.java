package io.intervalkv.storage.state;

import static io.intervalkv.storage.state.SlabPool.SLAB_BYTES;

import io.intervalkv.protocol.AttemptId;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The outcome records of one batch, appended to pooled arrays. The event loop fills it. Once it is
 * sealed, the loop and the writer thread both read it.
 */
@SuppressWarnings("EnumOrdinal")
final class OutcomeBuffer {
  static final int RECORD_BYTES = 32;

  private static final int CREATION_OFFSET = 0;
  private static final int NONCE_OFFSET = 8;
  private static final int VERSION_OFFSET = 16;
  private static final int HOME_OFFSET = 24;
  private static final int CLASS_OFFSET = 28;
  private static final OutcomeClass[] OUTCOME_CLASSES = OutcomeClass.values();

  interface RecordVisitor {
    void visitRecord(
        OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version);
  }

  /** Records arrive roughly in the order of their creation, so a search skips most slabs. */
  private static final class Slab {
    final SlabPool.Slab memory;
    final ByteBuffer records;
    int endOffset;
    long minCreationMicros = Long.MAX_VALUE;
    long maxCreationMicros = Long.MIN_VALUE;

    Slab(SlabPool.Slab memory) {
      this.memory = memory;
      records =
          ByteBuffer.wrap(memory.array())
              .slice(memory.startOffset(), SLAB_BYTES)
              .order(ByteOrder.nativeOrder());
    }

    AttemptId getId(int offset) {
      return new AttemptId(
          records.getLong(offset + CREATION_OFFSET),
          records.getLong(offset + NONCE_OFFSET),
          records.getInt(offset + HOME_OFFSET));
    }

    OutcomeClass getOutcomeClass(int offset) {
      return OUTCOME_CLASSES[records.getInt(offset + CLASS_OFFSET)];
    }
  }

  private final SlabPool pool;
  private final List<Slab> slabs = new ArrayList<>();

  OutcomeBuffer(SlabPool pool) {
    this.pool = pool;
  }

  void addRecord(
      OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version) {
    if (slabs.isEmpty() || slabs.getLast().endOffset == SLAB_BYTES) {
      slabs.add(new Slab(pool.acquireSlab()));
    }
    Slab slab = slabs.getLast();
    slab.records
        .putLong(slab.endOffset + CREATION_OFFSET, creationMicros)
        .putLong(slab.endOffset + NONCE_OFFSET, nonce)
        .putLong(slab.endOffset + VERSION_OFFSET, version)
        .putInt(slab.endOffset + HOME_OFFSET, homePosition)
        .putInt(slab.endOffset + CLASS_OFFSET, outcomeClass.ordinal());
    slab.endOffset += RECORD_BYTES;
    slab.minCreationMicros = Math.min(slab.minCreationMicros, creationMicros);
    slab.maxCreationMicros = Math.max(slab.maxCreationMicros, creationMicros);
  }

  /** See {@link ShardState#findOutcome}. */
  long findOutcome(AttemptId id, List<OutcomeClass> outcomeClasses) {
    for (Slab slab : slabs) {
      if (id.creationMicros() < slab.minCreationMicros
          || id.creationMicros() > slab.maxCreationMicros) {
        continue;
      }
      for (int offset = 0; offset < slab.endOffset; offset += RECORD_BYTES) {
        if (slab.records.getLong(offset + NONCE_OFFSET) == id.nonce()
            && slab.getId(offset).equals(id)
            && outcomeClasses.contains(slab.getOutcomeClass(offset))) {
          return slab.records.getLong(offset + VERSION_OFFSET);
        }
      }
    }
    return ShardState.NO_OUTCOME;
  }

  void visitRecords(RecordVisitor visitor) {
    for (Slab slab : slabs) {
      for (int offset = 0; offset < slab.endOffset; offset += RECORD_BYTES) {
        visitor.visitRecord(
            slab.getOutcomeClass(offset),
            slab.records.getLong(offset + CREATION_OFFSET),
            slab.records.getLong(offset + NONCE_OFFSET),
            slab.records.getInt(offset + HOME_OFFSET),
            slab.records.getLong(offset + VERSION_OFFSET));
      }
    }
  }

  /** Ends the use of this buffer on all threads. */
  void releaseSlabs() {
    slabs.forEach(slab -> pool.releaseSlab(slab.memory));
    slabs.clear();
  }
}
