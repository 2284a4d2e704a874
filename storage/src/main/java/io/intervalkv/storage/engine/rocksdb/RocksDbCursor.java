package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.CacheMissException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.ViewLostException;
import io.intervalkv.storage.file.local.DescriptorRetry;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/**
 * An iterator whose bounds change with each seek. Without a bound, a seek would skip deleted
 * entries until a live one. RocksDB keeps pointers to the bounds, so they are overwritten in place.
 * That is valid only directly before a seek, which discards RocksDB's cached comparisons with the
 * bounds.
 *
 * <p>An iterator that could not open a file keeps that error, so after a shortage of descriptors a
 * new one repeats the step. If that cannot have the same view, the step fails, and the caller may
 * repeat its whole read.
 */
final class RocksDbCursor implements EngineCursor {
  private enum Step {
    SEEK,
    SEEK_LAST,
    NEXT,
    PREVIOUS
  }

  private final RocksDbEngine engine;
  private final Arena arena;
  private final ByteBuffer boundBuffer;
  private final DirectSlice upperBound;
  private final ByteBuffer lowerBoundBuffer;
  private final DirectSlice lowerBound;
  private final ReadOptions options;
  private final KeySpace keySpace;
  private RocksIterator iterator;

  /** The key at the iterator's position, once it was read. */
  private byte @Nullable [] currentKey;

  /** The latest sequence number before the first iterator was created. */
  private final long openSequence;

  private boolean hasStepped;

  /** Keeps the view while a step waits for a descriptor. */
  private @Nullable Snapshot retrySnapshot;

  /** Takes ownership of {@code options}. */
  @SuppressWarnings("MustBeClosedChecker") // The cursor closes its arena.
  RocksDbCursor(RocksDbEngine engine, KeySpace keySpace, ReadOptions options) {
    this(engine, keySpace, options, Arena.ofConfined());
  }

  /** Takes ownership of {@code options} and {@code arena}. */
  RocksDbCursor(RocksDbEngine engine, KeySpace keySpace, ReadOptions options, Arena arena) {
    this.engine = engine;
    this.keySpace = keySpace;
    this.arena = arena;
    this.boundBuffer = arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
    this.upperBound = new DirectSlice(boundBuffer, 0);
    this.lowerBoundBuffer = arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
    this.lowerBound = new DirectSlice(lowerBoundBuffer, 0);
    this.options = options.setIterateUpperBound(upperBound).setIterateLowerBound(lowerBound);
    this.openSequence = engine.getLatestSequence();
    this.iterator = engine.createIterator(keySpace, options);
  }

  @Override
  public boolean seek(byte[] startKey, byte[] endKey) {
    lowerBound.setLength(0);
    setUpperBound(endKey);
    iterator.seek(startKey);
    return checkPosition(Step.SEEK, startKey);
  }

  @Override
  public boolean seekLast(byte[] startKey, byte[] endKey) {
    lowerBoundBuffer.put(0, startKey);
    lowerBound.setLength(startKey.length);
    setUpperBound(endKey);
    // A target at the exclusive upper bound selects the last key below it.
    iterator.seekForPrev(endKey);
    return checkPosition(Step.SEEK_LAST, endKey);
  }

  /** Makes the next seek see all batches that were written so far. */
  void refreshView() {
    try {
      iterator.refresh();
    } catch (RocksDBException exception) {
      throw engine.translateException("read", exception);
    }
  }

  private void setUpperBound(byte[] endKey) {
    boundBuffer.put(0, endKey);
    upperBound.setLength(endKey.length);
  }

  @Override
  public boolean next() {
    byte[] key = getKey();
    iterator.next();
    return checkPosition(Step.NEXT, key);
  }

  @Override
  public boolean previous() {
    byte[] key = getKey();
    iterator.prev();
    return checkPosition(Step.PREVIOUS, key);
  }

  /** A failed read also invalidates the iterator, and must not be reported as an absent key. */
  private boolean checkPosition(Step step, byte[] key) {
    currentKey = null;
    boolean isFirstStep = !hasStepped;
    hasStepped = true;
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException exception) {
      Status status = exception.getStatus();
      if (status != null
          && status.getCode() == Status.Code.Incomplete
          && options.readTier() == ReadTier.BLOCK_CACHE_TIER) {
        throw new CacheMissException();
      }
      if (options.readTier() == ReadTier.BLOCK_CACHE_TIER
          || !DescriptorRetry.isDescriptorShortage(exception)) {
        throw engine.translateException("read", exception);
      }
      if (!tryKeepView(isFirstStep)) {
        DescriptorRetry.waitForDescriptor();
        throw new ViewLostException(engine + ": read failed: " + exception.getMessage(), exception);
      }
    }
    try {
      return DescriptorRetry.callWithRetry(() -> repeatStep(step, key));
    } catch (RocksDBException exception) {
      throw engine.translateException("read", exception);
    }
  }

  /**
   * Returns whether a new iterator may continue this one. On a later view, a reverse scan could
   * miss the collected tombstone of a row that it has read. Cursors take no snapshot up front,
   * because each release of one makes RocksDB rewrite new tables of the last level.
   */
  private boolean tryKeepView(boolean isFirstStep) {
    if (options.snapshot() != null || options.prefixSameAsStart()) {
      return true;
    }
    Snapshot snapshot = engine.acquireSnapshot();
    if (!isFirstStep && snapshot.getSequenceNumber() != openSequence) {
      engine.releaseSnapshot(snapshot);
      return false;
    }
    retrySnapshot = snapshot;
    options.setSnapshot(snapshot);
    return true;
  }

  /** {@code key} is the target of a seek, or else the position before the step. */
  private boolean repeatStep(Step step, byte[] key) throws RocksDBException {
    iterator.close();
    iterator = engine.createIterator(keySpace, options);
    switch (step) {
      case SEEK, NEXT -> iterator.seek(key);
      case SEEK_LAST, PREVIOUS -> iterator.seekForPrev(key);
    }
    if (iterator.isValid() && Arrays.equals(iterator.key(), key)) {
      switch (step) {
        case NEXT -> iterator.next();
        case PREVIOUS -> iterator.prev();
        case SEEK, SEEK_LAST -> {}
      }
    }
    iterator.status();
    return iterator.isValid();
  }

  @Override
  public byte[] getKey() {
    if (currentKey == null) {
      currentKey = iterator.key();
    }
    return currentKey;
  }

  @Override
  public byte[] getValue() {
    return iterator.value();
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    upperBound.close();
    lowerBound.close();
    arena.close();
    if (retrySnapshot != null) {
      engine.releaseSnapshot(retrySnapshot);
      retrySnapshot = null;
    }
  }
}
