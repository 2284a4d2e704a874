package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Copies each operation into a native batch, so that a large write keeps no Java object alive. */
final class RocksDbWriter implements EngineWriter {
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
}
