package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.ContentCheck;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Verifies a closed database without deleting a file. RocksDB opens any prefix of a manifest, and a
 * read-write open deletes the tables and blob files that this prefix does not reference.
 */
final class DatabaseVerifier {
  /** RocksDB's minimum, with which opening a database reads few tables. */
  private static final int MIN_OPEN_FILE_COUNT = 20;

  private DatabaseVerifier() {}

  /**
   * Accepts a database that is merely old or lacks a file, because opening that deletes nothing.
   * Its replicas are then judged one by one.
   *
   * @throws CorruptStorageException if the database must not be opened for writing
   */
  static void verifyDatabase(Path directory, ContentCheck check) {
    verifyDatabase(directory, check, _ -> {});
  }

  /**
   * Also passes the lookup of the metadata to {@code metadataReader}, unless the directory has no
   * database. It is called again after a correction.
   */
  static void verifyDatabase(
      Path directory,
      ContentCheck check,
      Consumer<Function<byte[], byte @Nullable []>> metadataReader) {
    List<String> names = LocalDirectory.openDirectory(directory).listFiles();
    Set<String> dataFiles = selectDataFiles(names.stream().map(name -> "/" + name));
    if (!names.contains(RocksDbEngine.CURRENT_FILE_NAME)) {
      // RocksDB writes its options file only after CURRENT, so this creation did not finish.
      if (dataFiles.isEmpty() && names.stream().noneMatch(name -> name.startsWith("OPTIONS-"))) {
        return;
      }
      throw new CorruptStorageException(
          directory.toString(), RocksDbEngine.CURRENT_FILE_NAME + " is missing");
    }
    ManifestFormat.verifyClosedManifest(directory);
    BitFlipCorrector corrector = new BitFlipCorrector();
    boolean isVerified = false;
    while (!isVerified) {
      isVerified = tryVerifyContent(directory, dataFiles, check, metadataReader, corrector);
    }
  }

  /** Returns false if it has corrected a flipped bit in a table that {@code check} reads. */
  private static boolean tryVerifyContent(
      Path directory,
      Set<String> dataFiles,
      ContentCheck check,
      Consumer<Function<byte[], byte @Nullable []>> metadataReader,
      BitFlipCorrector corrector) {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (Options options =
            new Options().setParanoidChecks(false).setMaxOpenFiles(MIN_OPEN_FILE_COUNT);
        DBOptions databaseOptions = new DBOptions(options);
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions(options);
        RocksDB database =
            RocksDB.openReadOnly(
                databaseOptions,
                directory.toString(),
                RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                    .toList(),
                families)) {
      try {
        verifyContent(directory, database, dataFiles, check);
        metadataReader.accept(createLookup(directory, database));
        return true;
      } catch (CorruptStorageException exception) {
        if (corrector.correctAnyTable(database.getLiveFilesMetaData(), exception.toString())) {
          return false;
        }
        throw exception;
      }
    } catch (RocksDBException exception) {
      throw RocksDbEngine.translateException(directory, "read-only open", exception);
    }
  }

  private static void verifyContent(
      Path directory, RocksDB database, Set<String> dataFiles, ContentCheck check)
      throws RocksDBException {
    Set<String> liveFiles =
        selectDataFiles(database.getLiveFiles(/* flushMemtable= */ false).files.stream());
    Function<byte[], byte @Nullable []> metadata = createLookup(directory, database);
    if (!liveFiles.isEmpty() && isProvablyPartial(check, metadata)) {
      throw new CorruptStorageException(
          directory.toString(), "it is the partial copy of a repair that did not finish");
    }
    // A crash also leaves unreferenced files: the outputs of unfinished jobs, and compacted inputs.
    if (liveFiles.containsAll(dataFiles)) {
      return;
    }
    String problem =
        dataFiles.containsAll(liveFiles)
            ? check.findLostFlush(metadata)
            : "it references deleted files";
    if (problem != null) {
      throw new CorruptStorageException(
          ManifestFormat.findManifest(directory).toString(), "it has lost records: " + problem);
    }
  }

  private static Function<byte[], byte @Nullable []> createLookup(
      Path directory, RocksDB database) {
    return key -> {
      try {
        return database.get(key);
      } catch (RocksDBException exception) {
        throw RocksDbEngine.translateException(directory, "read", exception);
      }
    };
  }

  /** The store reports a damaged table itself, and may correct it. */
  private static boolean isProvablyPartial(
      ContentCheck check, Function<byte[], byte @Nullable []> metadata) {
    try {
      return check.isPartialCopy(metadata);
    } catch (CorruptStorageException _) {
      return false;
    }
  }

  private static Set<String> selectDataFiles(Stream<String> names) {
    return names.filter(FileScrubber.DATA_FILE_NAME.asMatchPredicate()).collect(Collectors.toSet());
  }
}
