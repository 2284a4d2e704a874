package io.intervalkv.storage.engine.rocksdb;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Keeps the native buffer of one write for the next. A new buffer is copied each time it doubles,
 * and takes a page fault for each of its pages. Thread-safe.
 */
final class WriteBatchPool implements AutoCloseable {
  private final AtomicReference<@Nullable WriteBatch> spareBatch = new AtomicReference<>();

  /** Returns an empty batch, which the caller passes to {@link #releaseBatch}. */
  WriteBatch acquireBatch() {
    WriteBatch batch = spareBatch.getAndSet(null);
    return batch == null ? new WriteBatch() : batch;
  }

  void releaseBatch(WriteBatch batch, long maxRetainedBytes) {
    boolean isReusable = batch.getDataSize() <= maxRetainedBytes;
    batch.clear();
    if (!isReusable || !spareBatch.compareAndSet(null, batch)) {
      batch.close();
    }
  }

  @Override
  public void close() {
    WriteBatch batch = spareBatch.getAndSet(null);
    if (batch != null) {
      batch.close();
    }
  }
}
