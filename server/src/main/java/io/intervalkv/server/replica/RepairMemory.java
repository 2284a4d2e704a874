package io.intervalkv.server.replica;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the chunks that all repairs of one loop hold in the heap. A chunk can exceed its target
 * size by a whole value, so the window of each repair bounds too little. Confined to that loop.
 */
public final class RepairMemory {
  /** In windows of chunks with the target size. One further reservation may exceed it. */
  private static final int MAX_RESERVED_WINDOW_COUNT = 40;

  /** The size of a chunk is unknown until it has been read. */
  private static final int MAX_READ_COUNT = 8;

  private final RepairSettings settings;
  private final int maxReadCount;
  private final Map<Integer, Long> reservedBytesByShardId = new HashMap<>();
  private long reservedBytes;
  private int readCount;

  /**
   * @param maxPageCount how many results with a whole value each fit into the loop's memory
   */
  public RepairMemory(RepairSettings settings, int maxPageCount) {
    maxReadCount = Math.min(MAX_READ_COUNT, maxPageCount);
    this.settings = settings;
  }

  /**
   * Extends the reservation of a receiver to a window of chunks of {@code chunkBytes}, and returns
   * false if the other reservations exhaust the limit.
   */
  boolean tryReserveWindow(int shardId, int chunkBytes) {
    long ownBytes = reservedBytesByShardId.getOrDefault(shardId, 0L);
    // An ordinary chunk exceeds its target size slightly.
    long requiredBytes =
        settings.windowChunkCount() * Math.max(chunkBytes, 2L * settings.chunkBytes());
    if (requiredBytes <= ownBytes) {
      return true;
    }
    if (reservedBytes - ownBytes
        >= (long) MAX_RESERVED_WINDOW_COUNT * settings.windowChunkCount() * settings.chunkBytes()) {
      return false;
    }
    reservedBytesByShardId.put(shardId, requiredBytes);
    reservedBytes += requiredBytes - ownBytes;
    return true;
  }

  void releaseWindow(int shardId) {
    Long ownBytes = reservedBytesByShardId.remove(shardId);
    reservedBytes -= ownBytes == null ? 0 : ownBytes;
  }

  /** Returns whether a source may read a chunk, and must then call {@link #finishRead}. */
  boolean tryStartRead() {
    if (readCount == maxReadCount) {
      return false;
    }
    readCount++;
    return true;
  }

  void finishRead() {
    readCount--;
  }
}
