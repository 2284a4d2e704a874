package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Copies each operation into a native batch, so that a large write keeps no Java object alive. */
final class RocksDbWriter implements EngineWriter, AutoCloseable {
  private static final int COPY_BUFFER_BYTES = 8 << 10;

  // RocksDB takes a part of a buffer only from native memory.
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer keyBuffer = arena.allocate(COPY_BUFFER_BYTES).asByteBuffer();
  private final ByteBuffer valueBuffer = arena.allocate(COPY_BUFFER_BYTES).asByteBuffer();

  private final RocksDbEngine engine;
  private final WriteBatch batch;
  private boolean hasLargeDeletions;

  RocksDbWriter(RocksDbEngine engine, WriteBatch batch) {
    this.engine = engine;
    this.batch = batch;
  }

  boolean hasLargeDeletions() {
    return hasLargeDeletions;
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
  public void putCopy(KeySpace keySpace, BinaryWriter key, BinaryWriter value) {
    if (Math.max(key.getSize(), value.getSize()) > COPY_BUFFER_BYTES) {
      EngineWriter.super.putCopy(keySpace, key, value);
      return;
    }
    try {
      batch.put(
          engine.getColumnFamily(keySpace),
          fillBuffer(keyBuffer, key),
          fillBuffer(valueBuffer, value));
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  private static ByteBuffer fillBuffer(ByteBuffer buffer, BinaryWriter source) {
    return buffer.clear().put(source.getBuffer(), 0, source.getSize()).flip();
  }

  @Override
  public void delete(KeySpace keySpace, byte[] key) {
    hasLargeDeletions |= keySpace == KeySpace.LARGE_ROWS;
    try {
      batch.delete(engine.getColumnFamily(keySpace), key);
    } catch (RocksDBException exception) {
      throw engine.translateException("write", exception);
    }
  }

  @Override
  public void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    hasLargeDeletions |= keySpace == KeySpace.LARGE_ROWS;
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
