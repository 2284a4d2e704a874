package io.intervalkv.server.node;

/**
 * Divides the bound on the resident memory of a node's process. The JVM enforces the heap, RocksDB
 * its cache, and request admission the buffers. See docs/flow-control.md.
 */
public record MemoryLimit(long limitBytes, long heapBytes) {
  private static final long MIN_LIMIT_BYTES = 1L << 30;
  private static final long MAX_LIMIT_BYTES = 8L << 40;

  /** Code, class metadata, thread stacks and native libraries. */
  private static final long FIXED_OVERHEAD_BYTES = 256L << 20;

  /** The JVM rounds the heap up to whole regions. */
  private static final long HEAP_ROUNDING_BYTES = 32L << 20;

  private static final long MIN_REQUEST_BUFFER_BYTES = 1 << 20;

  public MemoryLimit {
    if (limitBytes < MIN_LIMIT_BYTES || limitBytes > MAX_LIMIT_BYTES) {
      throw new IllegalArgumentException(
          "--memory-mib is %d, but must be from %d to %d"
              .formatted(limitBytes >> 20, MIN_LIMIT_BYTES >> 20, MAX_LIMIT_BYTES >> 20));
    }
    if (heapBytes > limitBytes / 2 + HEAP_ROUNDING_BYTES) {
      throw new IllegalArgumentException(
          "the maximum heap size is %d MiB, which exceeds half of --memory-mib %d; lower -Xmx"
              .formatted(heapBytes >> 20, limitBytes >> 20));
    }
  }

  /** Returns the limit of which {@code heapBytes} is half. */
  public static MemoryLimit createForHeap(long heapBytes) {
    return new MemoryLimit(Math.max(MIN_LIMIT_BYTES, 2 * heapBytes), heapBytes);
  }

  public long getRowCacheBytes() {
    return heapBytes / 4;
  }

  /** Returns the memory of RocksDB's blocks, indexes, filters and memtables. */
  public long getEngineBytes() {
    long socketBufferBytes = limitBytes / 8;
    // The collector's tables, the buffers of compactions, and malloc's free lists.
    long overheadBytes = FIXED_OVERHEAD_BYTES + limitBytes / 16;
    return limitBytes - heapBytes - socketBufferBytes - overheadBytes;
  }

  /** Lowers the buffer sizes of {@code tuning} where their sum over the node would not fit. */
  public NodeTuning limitBuffers(NodeTuning tuning, int loopCount) {
    long requestBytes = Math.max(MIN_REQUEST_BUFFER_BYTES, heapBytes / 16 / loopCount);
    // An entry that is not durable yet also has a copy in the log's next batch.
    return tuning.withBuffers(
        heapBytes / 8, tuning.requestLimits().limitUnansweredBytes(requestBytes));
  }
}
