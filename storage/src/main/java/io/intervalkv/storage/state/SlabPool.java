package io.intervalkv.storage.state;

import java.util.ArrayDeque;

/**
 * Recycles the arrays of one loop's write buffers. They are promoted once, and young collections no
 * longer copy them. Confined to the event loop.
 */
final class SlabPool {
  static final int SLAB_BITS = 15;
  static final int SLAB_BYTES = 1 << SLAB_BITS;

  private final ArrayDeque<byte[]> freeSlabs = new ArrayDeque<>();
  private final long maxFreeCount;

  SlabPool(long maxFreeBytes) {
    maxFreeCount = maxFreeBytes / SLAB_BYTES + 1;
  }

  /** Returns an array of {@link #SLAB_BYTES} with undefined content. */
  byte[] acquireSlab() {
    return freeSlabs.isEmpty() ? new byte[SLAB_BYTES] : freeSlabs.removeLast();
  }

  void releaseSlab(byte[] slab) {
    if (freeSlabs.size() < maxFreeCount) {
      freeSlabs.addLast(slab);
    }
  }
}
