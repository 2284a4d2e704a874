package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A sorted map for tools whose data can exceed the memory. Each key keeps its highest value in
 * unsigned byte order, so the order of writes has no effect. Closing deletes it. Thread-safe.
 */
public final class TemporaryTable implements AutoCloseable {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final String DIRECTORY_PREFIX = "intervalkv-table-";

  private final Path directory;
  private final BloomFilter filter;
  private final Options options;
  private final RocksDB database;

  /** Creates a private directory in {@code parent}, and deletes those of ended processes there. */
  public TemporaryTable(Path parent) throws IOException {
    NativeLibrary.loadLibrary();
    directory = Files.createTempDirectory(parent, DIRECTORY_PREFIX);
    deleteAbandonedTables(parent, Files.getOwner(directory));
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setMergeOperatorName("max")
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setIncreaseParallelism(Runtime.getRuntime().availableProcessors())
            .setAvoidFlushDuringShutdown(true)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException exception) {
      releaseResources();
      throw convertException(exception);
    }
  }

  private static void deleteAbandonedTables(Path parent, UserPrincipal owner) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(parent, DIRECTORY_PREFIX + "*");
        Options defaults = new Options()) {
      for (Path path : paths) {
        try {
          // RocksDB takes its lock before it creates CURRENT.
          if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
              && Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(owner)
              && Files.exists(path.resolve("CURRENT"))) {
            RocksDB.destroyDB(path.toString(), defaults);
          }
        } catch (RocksDBException | NoSuchFileException _) {
          // Its process holds the lock, or has just deleted it.
        }
      }
    }
  }

  public void addEntries(List<Map.Entry<byte[], byte[]>> entries) {
    try (WriteBatch batch = new WriteBatch();
        WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
      for (Map.Entry<byte[], byte[]> entry : entries) {
        batch.merge(entry.getKey(), entry.getValue());
      }
      database.write(writeOptions, batch);
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Discards the lower values of each key, which every read would otherwise compare. */
  public void compactEntries() {
    try {
      database.compactRange();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Returns for each of {@code keys} whether it has a value. */
  public List<Boolean> containsKeys(List<byte[]> keys) {
    try {
      return keys.isEmpty()
          ? List.of()
          : database.multiGetAsList(keys).stream().map(Objects::nonNull).toList();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  /** Passes each key from {@code startKey} on, with its value, until {@code visitor} is false. */
  public void visitEntries(byte[] startKey, BiPredicate<byte[], byte[]> visitor) {
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(startKey);
      while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
        iterator.next();
      }
      iterator.status();
    } catch (RocksDBException exception) {
      throw convertException(exception);
    }
  }

  private StorageIoException convertException(RocksDBException cause) {
    return new StorageIoException(
        "cannot use the temporary directory %s: %s".formatted(directory, cause.getMessage()),
        cause);
  }

  @Override
  public void close() {
    database.close();
    releaseResources();
  }

  private void releaseResources() {
    options.close();
    filter.close();
    FileTrees.deleteTree(directory);
  }
}
