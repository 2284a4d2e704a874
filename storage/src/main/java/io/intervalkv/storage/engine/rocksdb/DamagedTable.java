package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.CorruptStorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** A live table that fails each compaction that reads it. See journal/damaged-replicas.md. */
final class DamagedTable {
  private final RocksDB database;
  private final KeySpace keySpace;
  private final int columnFamilyId;
  private final int level;
  private final SstFileMetaData table;

  private DamagedTable(
      RocksDB database, KeySpace keySpace, int columnFamilyId, int level, SstFileMetaData table) {
    this.database = database;
    this.keySpace = keySpace;
    this.columnFamilyId = columnFamilyId;
    this.level = level;
    this.table = table;
  }

  /** Returns the table of {@code engine} that {@code damage} names, or null. */
  static @Nullable DamagedTable findTable(
      RocksDbEngine engine, RocksDB database, CorruptStorageException damage) {
    for (KeySpace keySpace : KeySpace.values()) {
      var family = engine.getColumnFamily(keySpace);
      for (var level : database.getColumnFamilyMetaData(family).levels()) {
        for (SstFileMetaData table : level.files()) {
          if (damage.toString().contains(getPath(table).toString())) {
            return new DamagedTable(database, keySpace, family.getID(), level.level(), table);
          }
        }
      }
    }
    return null;
  }

  private static Path getPath(SstFileMetaData table) {
    return Path.of(table.path(), table.fileName());
  }

  KeySpace getKeySpace() {
    return keySpace;
  }

  byte[] getStartKey() {
    return table.smallestKey();
  }

  /** Returns the lowest key after those of the table, and after its deleted ranges. */
  byte[] getEndKey() {
    return Arrays.copyOf(table.largestKey(), table.largestKey().length + 1);
  }

  /**
   * Flushes the database, and creates one in {@code directory} with hard links to all its other
   * files. If the table has changed its level meanwhile, RocksDB refuses to open the result.
   */
  void linkOtherFiles(Path directory) throws IOException, RocksDBException {
    Path path = getPath(table);
    // RocksDB would copy the files instead.
    if (!Files.getFileStore(path).equals(Files.getFileStore(directory.resolve("..").normalize()))) {
      throw new IOException(directory + " is on another volume");
    }
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(directory.toString());
    }
    String name = String.valueOf(path.getFileName());
    Files.delete(directory.resolve(name));
    ManifestFormat.appendTableDeletion(
        directory, columnFamilyId, level, Long.parseLong(name.substring(0, name.indexOf('.'))));
  }
}
