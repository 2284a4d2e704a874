package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.ContentCheck;
import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.EngineDirectory;
import io.intervalkv.storage.engine.PartialReplacement;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The databases of one loop: {@code state}, then {@code state.1} and so on, because an open
 * database cannot be renamed. The highest one without a file {@code state.N.incomplete} is current.
 */
public final class RocksDbDirectory implements EngineDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksDbDirectory.class);
  private static final String FIRST_NAME = "state";
  private static final Pattern LATER_NAME = Pattern.compile(FIRST_NAME + "\\.([1-9][0-9]{0,8})");
  private static final String MARKER_SUFFIX = ".incomplete";

  /** RocksDB links the files of a checkpoint into a directory with this suffix, and renames it. */
  private static final String CHECKPOINT_SUFFIX = ".tmp";

  private final Path path;
  private final RocksDbResources resources;
  private final StorageDirectory directory;
  private final ReserveFile reserveFile;
  private final boolean isRebuildable;
  private final ContentCheck check;
  private int generation;
  private volatile boolean hasDiscardedEngine;
  private @Nullable RocksDbEngine engine;
  private @Nullable RocksDbEngine replacement;

  /**
   * Creates the loop directory {@code path} if necessary.
   *
   * @param isRebuildable if false, {@link #openEngine} throws instead of starting an empty database
   */
  public RocksDbDirectory(
      Path path, RocksDbResources resources, boolean isRebuildable, ContentCheck check) {
    this.check = check;
    this.isRebuildable = isRebuildable;
    this.path = path;
    this.resources = resources;
    this.directory = LocalDirectory.openDirectory(path);
    this.reserveFile = new ReserveFile(directory);
  }

  /** Deletes the files in the loop directory {@code path} that its closed databases do not need. */
  public static void deleteUnusedFiles(Path path) {
    for (int number : listGenerations(LocalDirectory.openDirectory(path))) {
      if (Files.exists(path.resolve(formatName(number) + MARKER_SUFFIX))) {
        LocalDirectory.deleteTree(path.resolve(formatName(number)));
      }
      LocalDirectory.deleteTree(path.resolve(formatName(number + 1) + CHECKPOINT_SUFFIX));
      RocksDbEngine.deleteTrashFiles(path.resolve(formatName(number)));
    }
  }

  /** Returns the damaged databases that a later one has replaced in the loop directory. */
  public static List<Path> listPredecessors(Path path) {
    List<Path> databases =
        listGenerations(LocalDirectory.openDirectory(path)).stream()
            .sorted()
            .filter(number -> isComplete(path, number))
            .map(number -> path.resolve(formatName(number)))
            .filter(database -> !listRegularFiles(database).isEmpty())
            .toList();
    return databases.subList(0, Math.max(0, databases.size() - 1));
  }

  /** Returns whether any database in the loop directory {@code path} has a table. */
  public static boolean hasTables(Path path) {
    return listGenerations(LocalDirectory.openDirectory(path)).stream()
        .map(number -> path.resolve(formatName(number)))
        .filter(Files::isDirectory)
        .flatMap(database -> LocalDirectory.openDirectory(database).listFiles().stream())
        .anyMatch(name -> name.endsWith(".sst"));
  }

  /**
   * Verifies the current database in the loop directory {@code path} without opening it for
   * writing, and passes the lookup of its metadata to {@code metadataReader}, if it exists.
   *
   * @throws CorruptStorageException if the database or the metadata that is read is damaged
   */
  public static void readMetadata(
      Path path, ContentCheck check, Consumer<Function<byte[], byte @Nullable []>> metadataReader) {
    NativeLibrary.loadLibrary();
    listGenerations(LocalDirectory.openDirectory(path)).stream()
        .filter(number -> isComplete(path, number))
        .max(Comparator.naturalOrder())
        .map(number -> path.resolve(formatName(number)))
        .filter(Files::isDirectory)
        .ifPresent(database -> DatabaseVerifier.verifyDatabase(database, check, metadataReader));
  }

  private static boolean isComplete(Path path, int generation) {
    return Files.notExists(path.resolve(formatName(generation) + MARKER_SUFFIX));
  }

  @Override
  public synchronized StorageEngine openEngine() {
    deleteUnusedFiles(path);
    generation = Collections.max(listGenerations(directory));
    try {
      engine = openDatabase(generation);
    } catch (CorruptStorageException exception) {
      if (!isRebuildable) {
        throw exception;
      }
      LOGGER.error(
          "{}. The loop keeps its log, and starts with an empty state", exception.getMessage());
      hasDiscardedEngine = true;
      advanceGeneration();
      engine = openDatabase(generation);
    }
    return engine;
  }

  @Override
  public boolean hasDiscardedEngine() {
    return hasDiscardedEngine;
  }

  @Override
  public synchronized @Nullable StorageEngine createReplacement() {
    if (!hasSpaceForCopy(1)) {
      // Compactions that do not meet the damage may free the space.
      return null;
    }
    prepareReplacement();
    replacement = openDatabase(generation + 1);
    return replacement;
  }

  @Override
  public synchronized @Nullable PartialReplacement createPartialReplacement(
      CorruptStorageException damage) {
    RocksDbEngine current = Objects.requireNonNull(engine);
    DamagedTable table = current.findTable(damage);
    if (table == null
        || current.estimateStoredBytes(table.getKeySpace(), table.getStartKey(), table.getEndKey())
            > current.measureDiskBudget().computeNodeBytes(DiskBudget.Use.REPAIR)) {
      return null;
    }
    prepareReplacement();
    Path databasePath = path.resolve(formatName(generation + 1));
    try {
      table.linkOtherFiles(databasePath);
      replacement = openUnverifiedDatabase(databasePath);
    } catch (IOException | RocksDBException | CorruptStorageException exception) {
      LOGGER.error("Cannot share the intact files of {}: {}", current, exception.toString());
      LocalDirectory.deleteTree(databasePath);
      current.resumeCompactions();
      return null;
    }
    // Its compactions would free nothing while the current database has the same files.
    replacement.stopCompactions();
    // The table may have hidden older entries of its range.
    replacement.write(
        batch -> batch.deleteRange(table.getKeySpace(), table.getStartKey(), table.getEndKey()));
    return new PartialReplacement(
        replacement, table.getKeySpace(), table.getStartKey(), table.getEndKey());
  }

  private void prepareReplacement() {
    Objects.requireNonNull(engine).stopCompactions();
    directory.createFile(formatName(generation + 1) + MARKER_SUFFIX).close();
    directory.syncDirectory();
  }

  @Override
  public synchronized boolean hasSpaceForCopy(double share) {
    RocksDbEngine current = Objects.requireNonNull(engine);
    return current.measureDiskBudget().computeNodeBytes(DiskBudget.Use.LOG)
        >= share * current.getLiveFileBytes();
  }

  @Override
  public synchronized boolean hasSpaceToContinueCopy() {
    return Objects.requireNonNull(engine)
            .measureDiskBudget()
            .computeNodeBytes(DiskBudget.Use.REPAIR)
        >= Objects.requireNonNull(replacement).getUnflushedBytes();
  }

  @Override
  public synchronized void abortReplacement() {
    RocksDbEngine abortedEngine = Objects.requireNonNull(replacement);
    replacement = null;
    abortedEngine.close();
    // The marker stays, because the deletion is not synced.
    LocalDirectory.deleteTree(path.resolve(formatName(generation + 1)));
    Objects.requireNonNull(engine).resumeCompactions();
  }

  @Override
  public synchronized StorageEngine commitReplacement() {
    advanceGeneration();
    engine = Objects.requireNonNull(replacement);
    replacement = null;
    engine.resumeCompactions();
    return engine;
  }

  @Override
  public synchronized void deletePredecessors() {
    for (int number : listGenerations(directory)) {
      if (number < generation) {
        deleteDatabase(path.resolve(formatName(number)));
      }
    }
  }

  /** Its directory may be a link or a mount point, with a {@code lost+found}. */
  private static void deleteDatabase(Path database) {
    List<Path> files = listRegularFiles(database);
    if (!files.isEmpty()) {
      LOGGER.info("Deleting the replaced database {}", database);
    }
    files.forEach(LocalDirectory::deleteTree);
    // A directory that stays has no effect.
    var _ = database.toFile().delete();
  }

  private static List<Path> listRegularFiles(Path database) {
    return !Files.isDirectory(database)
        ? List.of()
        : LocalDirectory.openDirectory(database).listFiles().stream()
            .map(database::resolve)
            .filter(Files::isRegularFile)
            .toList();
  }

  private void advanceGeneration() {
    String markerName = formatName(++generation) + MARKER_SUFFIX;
    if (directory.listFiles().contains(markerName)) {
      directory.deleteFile(markerName);
      directory.syncDirectory();
    }
  }

  private RocksDbEngine openDatabase(int number) {
    Path databasePath = path.resolve(formatName(number));
    DatabaseVerifier.verifyDatabase(databasePath, check);
    return openUnverifiedDatabase(databasePath);
  }

  private RocksDbEngine openUnverifiedDatabase(Path databasePath) {
    return RocksDbEngine.openEngine(
        databasePath, resources, databasePath.toFile()::getUsableSpace, reserveFile);
  }

  private static List<Integer> listGenerations(StorageDirectory directory) {
    return Stream.concat(
            Stream.of(0),
            directory.listFiles().stream()
                .map(LATER_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> Integer.parseInt(matcher.group(1))))
        .toList();
  }

  private static String formatName(int number) {
    return number == 0 ? FIRST_NAME : FIRST_NAME + "." + number;
  }
}
