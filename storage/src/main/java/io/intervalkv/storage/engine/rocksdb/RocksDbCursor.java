package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * An iterator whose bounds change with each seek. Without a bound, a seek would skip deleted
 * entries until a live one. RocksDB keeps pointers to the bounds, so they are overwritten in place.
 * That is valid only directly before a seek, which discards RocksDB's cached comparisons with the
 * bounds.
 */
final class RocksDbCursor implements EngineCursor {
  private final RocksDbEngine engine;
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer boundBuffer = arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
  private final DirectSlice upperBound = new DirectSlice(boundBuffer, 0);
  private final ByteBuffer lowerBoundBuffer =
      arena.allocate(StorageEngine.MAX_KEY_BYTES).asByteBuffer();
  private final DirectSlice lowerBound = new DirectSlice(lowerBoundBuffer, 0);
  private final ReadOptions options;
  private final RocksIterator iterator;

  /** Takes ownership of {@code options}. */
  RocksDbCursor(RocksDbEngine engine, KeySpace keySpace, ReadOptions options) {
    this.engine = engine;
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

  private void setUpperBound(byte[] endKey) {
    boundBuffer.put(0, endKey);
    upperBound.setLength(endKey.length);
  }

  @Override
  public boolean next() {
    iterator.next();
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
