package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.CacheMissException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/**
 * An iterator whose bounds change with each seek. Without a bound, a seek would skip deleted
 * entries until a live one. RocksDB keeps pointers to the bounds, so they are overwritten in place.
 * That is valid only directly before a seek, which discards RocksDB's cached comparisons with the
 * bounds.
 */
final class RocksDbCursor implements EngineCursor {
  private final RocksDbEngine engine;
  private final Arena arena;
  private final ByteBuffer boundBuffer;
  private final DirectSlice upperBound;
  private final ByteBuffer lowerBoundBuffer;
  private final DirectSlice lowerBound;
  private final ReadOptions options;
  private final RocksIterator iterator;

  /** Takes ownership of {@code options}. */
  @SuppressWarnings("MustBeClosedChecker") // The cursor closes its arena.
  RocksDbCursor(RocksDbEngine engine, KeySpace keySpace, ReadOptions options) {
    this(engine, keySpace, options, Arena.ofConfined());
  }

  /** Takes ownership of {@code options} and {@code arena}. */
  RocksDbCursor(RocksDbEngine engine, KeySpace keySpace, ReadOptions options, Arena arena) {
    this.engine = engine;
    this.arena = arena;
    this.boundBuffer = arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
    this.upperBound = new DirectSlice(boundBuffer, 0);
    this.lowerBoundBuffer = arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
    this.lowerBound = new DirectSlice(lowerBoundBuffer, 0);
    this.options = options.setIterateUpperBound(upperBound).setIterateLowerBound(lowerBound);
    this.iterator = engine.createIterator(keySpace, options);
  }

  @Override
  public boolean seek(byte[] startKey, byte[] endKey) {
    lowerBound.setLength(0);
    setUpperBound(endKey);
    iterator.seek(startKey);
    return checkPosition();
  }

  @Override
  public boolean seekLast(byte[] startKey, byte[] endKey) {
    lowerBoundBuffer.put(0, startKey);
    lowerBound.setLength(startKey.length);
    setUpperBound(endKey);
    // A target at the exclusive upper bound selects the last key below it.
    iterator.seekForPrev(endKey);
    return checkPosition();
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
    iterator.next();
    return checkPosition();
  }

  @Override
  public boolean previous() {
    iterator.prev();
    return checkPosition();
  }

  /** A failed read also invalidates the iterator, and must not be reported as an absent key. */
  private boolean checkPosition() {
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
      throw engine.translateException("read", exception);
    }
  }

  @Override
  public byte[] getKey() {
    return iterator.key();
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
  }
}
