package io.intervalkv.storage.state;

import java.util.ArrayDeque;

/**
 * Recycles the memory of one loop's write buffers. Slabs are parts of arrays that double in size,
 * until G1 allocates them outside the young generation. So no pause copies a growing pool. It keeps
 * its peak size, which the store's backpressure bounds. Confined to the event loop.
 */
final class SlabPool {
  static final int SLAB_BITS = 15;
  static final int SLAB_BYTES = 1 << SLAB_BITS;

  /** With its header, an array of so many slabs fits a region of 4 MiB. */
  private static final int MAX_SLABS_PER_ARRAY = (4 << 20) / SLAB_BYTES - 1;

  /** {@link #SLAB_BYTES} of {@code array}. */
  @SuppressWarnings("ArrayRecordComponent") // Identity is the intended equality.
  record Slab(byte[] array, int startOffset) {}

  private final ArrayDeque<Slab> freeSlabs = new ArrayDeque<>();
  private int slabCount;

  /** Returns a slab with undefined content. */
  Slab acquireSlab() {
    if (freeSlabs.isEmpty()) {
      int addedCount = Math.clamp(slabCount, 1, MAX_SLABS_PER_ARRAY);
      byte[] array = new byte[addedCount * SLAB_BYTES];
      for (int index = 0; index < addedCount; index++) {
        freeSlabs.addFirst(new Slab(array, index * SLAB_BYTES));
      }
      slabCount += addedCount;
    }
    return freeSlabs.removeLast();
  }

  void releaseSlab(Slab slab) {
    freeSlabs.addLast(slab);
  }
}
