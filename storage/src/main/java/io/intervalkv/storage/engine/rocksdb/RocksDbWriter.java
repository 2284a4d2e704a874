package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Copies each operation into a native batch, so that a large write keeps no Java object alive. */
final class RocksDbWriter implements EngineWriter, AutoCloseable {
  private static final int KEY_BUFFER_BYTES = 1 << 10;
  private static final int VALUE_BUFFER_BYTES = 64 << 10;

  // RocksDB takes a part of a buffer only from native memory.
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer keyBuffer = arena.allocate(KEY_BUFFER_BYTES).asByteBuffer();
  private final ByteBuffer valueBuffer = arena.allocate(VALUE_BUFFER_BYTES).asByteBuffer();

  private final RocksDbEngine engine;
  private final WriteBatch batch;
  private final List<RangeCollector.DeletedRange> deletedRanges = new ArrayList<>();
  private boolean hasLargeDeletions;
  private boolean hasLargeRangeDeletion;
  private long deletedRowCount;

  RocksDbWriter(RocksDbEngine engine, WriteBatch batch) {
    this.engine = engine;
    this.batch = batch;
  }

  boolean hasLargeDeletions() {
    return hasLargeDeletions;
  }

  boolean hasLargeRangeDeletion() {
    return hasLargeRangeDeletion;
  }

  long getDeletedRowCount() {
    return deletedRowCount;
  }

  List<RangeCollector.DeletedRange> getDeletedRanges() {
    return deletedRanges;
  }

  private void recordDeletion(KeySpace keySpace) {
    hasLargeDeletions |= keySpace == KeySpace.LARGE_ROWS;
    deletedRowCount += keySpace == KeySpace.ROWS ? 1 : 0;
  }

  @Override
  public void put(KeySpace keySpace, byte[] key, byte[] value) {
    try {
      batch.put(engine.getColumnFamily(keySpace), key, value);
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  @Override
  public void putCopy(KeySpace keySpace, byte[] key, int keyLength, BinaryWriter value) {
    if (keyLength > KEY_BUFFER_BYTES || value.getSize() > VALUE_BUFFER_BYTES) {
      EngineWriter.super.putCopy(keySpace, key, keyLength, value);
      return;
    }
    try {
      batch.put(
          engine.getColumnFamily(keySpace),
          fillBuffer(keyBuffer, key, 0, keyLength),
          fillBuffer(valueBuffer, value.getBuffer(), 0, value.getSize()));
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  private static ByteBuffer fillBuffer(ByteBuffer buffer, byte[] source, int offset, int length) {
    return buffer.clear().put(source, offset, length).flip();
  }

  @Override
  public void delete(KeySpace keySpace, byte[] key) {
    recordDeletion(keySpace);
    try {
      batch.delete(engine.getColumnFamily(keySpace), key);
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  @Override
  public void deleteSlice(KeySpace keySpace, byte[] source, int offset, int length) {
    if (length > KEY_BUFFER_BYTES) {
      EngineWriter.super.deleteSlice(keySpace, source, offset, length);
      return;
    }
    recordDeletion(keySpace);
    try {
      batch.delete(engine.getColumnFamily(keySpace), fillBuffer(keyBuffer, source, offset, length));
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  @Override
  public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    recordDeletion(keySpace);
    hasLargeRangeDeletion |= keySpace == KeySpace.LARGE_ROWS;
    if (keySpace == KeySpace.ROWS) {
      deletedRanges.add(engine.rangeCollector.measureRange(startKey, endKey));
    }
    try {
      batch.deleteRange(engine.getColumnFamily(keySpace), startKey, endKey);
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  @Override
  public void close() {
    arena.close();
  }
}
