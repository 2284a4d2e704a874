package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.file.PrivateFiles;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.server.damage.LoopCheck;
import io.intervalkv.server.damage.LoopRecord;
import io.intervalkv.server.damage.LoopRecovery;
import io.intervalkv.server.formation.KnownCluster;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.formation.SettingsCheck;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbDirectory;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.LocalDirectory;
import io.intervalkv.storage.state.StateCheck;
import io.intervalkv.storage.wal.LogCheck;
import io.intervalkv.storage.wal.LogSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked data directory of a node. It holds {@code lock}, the records {@code node.*}, and for
 * each loop {@code loop-N/log} and {@code loop-N/state}.
 */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  /**
   * The directories that this process has locked. Closing any descriptor of a file releases the
   * process's POSIX lock on it, so a second attempt must fail before it opens the file.
   */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  static final String LOOP_PREFIX = "loop-";
  private static final String LOG_NAME = "log";
  private static final String LOCK_NAME = "lock";
  private static final String PROBE_NAME = "probe.tmp";
  private static final int PROBE_BYTES = 4096;

  private final Path path;
  private final FileChannel lockChannel;
  private final Object lockFileKey;

  private DataDirectory(Path path, FileChannel lockChannel) throws IOException {
    this.path = path;
    this.lockFileKey = readLockFileKey(path);
    this.lockChannel = lockChannel;
  }

  /** Creates the directory if necessary, and locks it until {@link #close}. */
  static DataDirectory lockDirectory(Path requestedPath) {
    LocalDirectory.openDirectory(requestedPath);
    try {
      Path path = requestedPath.toRealPath();
      restrictAccess(path);
      FileChannel lockChannel = null;
      if (LOCKED_PATHS.add(path)) {
        try {
          lockChannel = tryLockFile(path.resolve(LOCK_NAME));
        } finally {
          if (lockChannel == null) {
            LOCKED_PATHS.remove(path);
          }
        }
      }
      if (lockChannel == null) {
        throw new NodeStartupException("data directory " + path + " is in use by another node");
      }
      return new DataDirectory(path, lockChannel);
    } catch (IOException exception) {
      throw new NodeStartupException(
          "cannot lock data directory " + requestedPath + ": " + exception, exception);
    }
  }

  /**
   * The modes of the directories protect the files: RocksDB creates its own with the umask. The
   * directories of a loop may be links to other disks.
   */
  private static void restrictAccess(Path root) throws IOException {
    List<Path> directories = new ArrayList<>(List.of(root));
    for (int loopIndex = 0; loopIndex < countLoopDirectories(root); loopIndex++) {
      try (Stream<Path> children = Files.list(root.resolve(LOOP_PREFIX + loopIndex))) {
        children.filter(Files::isDirectory).forEach(directories::add);
      }
    }
    for (Path directory : directories) {
      if (!PrivateFiles.restrictDirectory(directory)) {
        LOGGER.warn("Other users can access {}, and the node cannot set the mode 0700", directory);
      }
    }
  }

  private static @Nullable FileChannel tryLockFile(Path file) throws IOException {
    FileChannel channel =
        PrivateFiles.openFile(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked = false;
    try {
      isLocked = channel.tryLock() != null;
      return isLocked ? channel : null;
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }

  /** Returns the device and the inode, which no other file gets while the lock file is open. */
  private static Object readLockFileKey(Path path) throws IOException {
    return Files.readAttributes(path.resolve(LOCK_NAME), BasicFileAttributes.class).fileKey();
  }

  /**
   * Checks that the path still names the locked directory. Writes to the open files of a deleted
   * one succeed, but no restart would find them.
   *
   * @throws NodeStartupException if it does not
   */
  void verifyIdentity() {
    try {
      if (readLockFileKey(path).equals(lockFileKey)) {
        return;
      }
    } catch (NoSuchFileException _) {
      // Reported below.
    } catch (IOException exception) {
      throw new StorageIoException("cannot access " + path + ": " + exception, exception);
    }
    throw new NodeStartupException(
        "data directory "
            + path
            + " was deleted, moved, unmounted or replaced while the node was running");
  }

  /**
   * Checks the directory against {@code config} without modifying it.
   *
   * @return the loop count that the node must run with
   * @throws CorruptStorageException if the record is lost, or a log or a state that cannot be
   *     rebuilt
   */
  int verifyContent(NodeConfig config, int processLoopCount) {
    Optional<NodeRecord> storedRecord = NodeRecordFile.readRecord(openNodeDirectory());
    Optional<NodeRecord> joinedRecord = storedRecord.filter(record -> record.cluster() != null);
    boolean isAutomatic = config.loopCount() == NodeConfig.AUTOMATIC_LOOP_COUNT;
    if (joinedRecord.isEmpty()) {
      // Logs and tables are first written after the node has joined a cluster.
      for (String name : openNodeDirectory().listFiles()) {
        if (name.startsWith(LOOP_PREFIX) && hasLoopData(path.resolve(name))) {
          throw createIncompleteException(
              "it has data in " + name + ", but no record of its cluster");
        }
      }
      int formerLoopCount =
          storedRecord.filter(NodeRecord::isLostMember).isPresent()
              ? countLoopDirectories(path)
              : 0;
      int automaticLoopCount =
          formerLoopCount > 0
              ? formerLoopCount
              : LoopCounts.selectForNewNode(processLoopCount, config.cluster());
      return isAutomatic ? automaticLoopCount : config.loopCount();
    }
    NodeRecord record = joinedRecord.get();
    int storedLoopCount = record.requireMember().loopCount();
    int loopCount =
        isAutomatic
            ? LoopCounts.selectForMember(
                processLoopCount, record, () -> hasSpaceForCopy(processLoopCount))
            : config.loopCount();
    SettingsCheck.verifyRecord(record, config.cluster(), config.describeNode(loopCount));
    if (record.requireCluster().founding().settings().replicationFactor()
        < LoopRecovery.MIN_LOG_REBUILD_REPLICA_COUNT) {
      for (int loopIndex = 0; loopIndex < storedLoopCount; loopIndex++) {
        verifyLoop(record, loopIndex, config.tuning().log());
      }
    }
    return loopCount;
  }

  /**
   * Refuses the damage that no other replica can repair. All loops pass this check before the node
   * upgrades any file, so the release that wrote a refused directory can still open it.
   */
  private void verifyLoop(NodeRecord record, int loopIndex, LogSettings settings) {
    if (!Files.isDirectory(getLogPath(loopIndex))) {
      throw createIncompleteException(getLogPath(loopIndex) + " is missing");
    }
    LoopCheck check =
        new LoopCheck(
            openNodeDirectory(),
            record.requireCluster().map(),
            Endpoints.createEndpoint(record.nodeId(), loopIndex));
    try {
      RocksDbDirectory.readMetadata(
          path.resolve(LOOP_PREFIX + loopIndex),
          createStateCheck(loopIndex),
          check::addStoredReplicas);
    } catch (CorruptStorageException exception) {
      if (!isStateRebuildable()) {
        throw exception;
      }
    }
    LogCheck.verifyLog(openLogDirectory(loopIndex), settings, check);
  }

  private static boolean hasLoopData(Path loopPath) {
    Path logPath = loopPath.resolve(LOG_NAME);
    return (Files.isDirectory(logPath)
            && !LocalDirectory.openDirectory(logPath).listFiles().isEmpty())
        || (Files.isDirectory(loopPath) && RocksDbDirectory.hasTables(loopPath));
  }

  private boolean hasSpaceForCopy(int loopCount) {
    long dataBytes = 0;
    for (int loopIndex = 0; loopIndex < countLoopDirectories(path); loopIndex++) {
      try (Stream<Path> files =
          Files.walk(path.resolve(LOOP_PREFIX + loopIndex), FileVisitOption.FOLLOW_LINKS)) {
        dataBytes += files.mapToLong(file -> file.toFile().length()).sum();
      } catch (IOException | UncheckedIOException exception) {
        throw new StorageIoException("cannot list " + path + ": " + exception, exception);
      }
    }
    DiskSpace space = new DiskSpace(getFreeBytes(), path.toFile().getTotalSpace());
    return new DiskBudget(space, loopCount, 0).computeNodeBytes(DiskBudget.Use.SPARE) >= dataBytes;
  }

  /** Returns the cluster of the node record, unless that has none or is lost. */
  Optional<KnownCluster> findCluster() {
    return NodeRecordFile.readIntactRecord(openNodeDirectory()).map(NodeRecord::cluster);
  }

  /**
   * Adds the loop records to a directory of version 0.1.0, which has no copy of its node record.
   */
  void upgradeContent(int loopCount) {
    if (Files.notExists(path.resolve(NodeRecordFile.COPY_NAME)) && findCluster().isPresent()) {
      for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
        LoopRecord.createForExistingLog(openNodeDirectory(), loopIndex);
      }
    }
  }

  private CorruptStorageException createIncompleteException(String problem) {
    return new CorruptStorageException("data directory " + path, problem);
  }

  /** Returns the count of consecutive loop directories in {@code parent}. */
  static int countLoopDirectories(Path parent) {
    int loopCount = 0;
    while (Files.isDirectory(parent.resolve(LOOP_PREFIX + loopCount))) {
      loopCount++;
    }
    return loopCount;
  }

  void createLoopDirectories(int loopCount) {
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      LocalDirectory.openDirectory(getLogPath(loopIndex));
      LocalDirectory.openDirectory(getStatePath(loopIndex));
    }
  }

  /** Deletes the record last, so that it tells the next start to repeat an interrupted call. */
  void deleteNodeFiles() {
    StorageDirectory root = openNodeDirectory();
    root.listFiles().stream()
        .filter(name -> name.startsWith(LOOP_PREFIX))
        .forEach(name -> LocalDirectory.deleteTree(path.resolve(name)));
    root.syncDirectory();
    root.listFiles().stream()
        .filter(
            name ->
                name.startsWith(LoopRecord.NAME_PREFIX) || name.equals(NodeRecordFile.COPY_NAME))
        .forEach(root::deleteFile);
    root.syncDirectory();
    root.deleteFile(NodeRecordFile.FILE_NAME);
    root.syncDirectory();
  }

  Path getPath() {
    return path;
  }

  long getFreeBytes() {
    try {
      return Files.getFileStore(path).getUsableSpace();
    } catch (IOException exception) {
      throw new StorageIoException(
          "cannot get the free space of " + path + ": " + exception, exception);
    }
  }

  /**
   * Returns why the disk cannot take {@code requiredBytes}, or null after a synced test write. On a
   * full disk it first deletes the unused files of the engines, which must be closed.
   */
  @Nullable String findWriteError(long requiredBytes) {
    try {
      verifyIdentity();
      if (getFreeBytes() < requiredBytes) {
        for (int loopIndex = 0; loopIndex < countLoopDirectories(path); loopIndex++) {
          RocksDbDirectory.deleteUnusedFiles(path.resolve(LOOP_PREFIX + loopIndex));
        }
      }
      long freeBytes = getFreeBytes();
      if (freeBytes < requiredBytes) {
        return "the disk of %s is full: %d MiB are free, and the node needs %d MiB%s"
            .formatted(path, freeBytes >> 20, requiredBytes >> 20, describeDamagedFiles());
      }
      StorageDirectory directory = openNodeDirectory();
      try (StorageFile file = directory.createFile(PROBE_NAME)) {
        file.writeBytes(0, new byte[PROBE_BYTES], 0, PROBE_BYTES);
        file.syncData();
      }
      directory.deleteFile(PROBE_NAME);
      return null;
    } catch (StorageIoException exception) {
      return "the disk of " + path + " is failing: " + exception.getMessage();
    }
  }

  private String describeDamagedFiles() {
    List<Path> paths = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < countLoopDirectories(path); loopIndex++) {
      paths.addAll(RocksDbDirectory.listPredecessors(path.resolve(LOOP_PREFIX + loopIndex)));
    }
    if (Files.exists(path.resolve(DamagedFiles.FINAL_NAME))) {
      paths.add(path.resolve(DamagedFiles.FINAL_NAME));
    }
    return paths.isEmpty()
        ? ""
        : "; the damaged files in " + paths + " may be deleted if all shards have a leader";
  }

  StorageDirectory openNodeDirectory() {
    return LocalDirectory.openDirectory(path);
  }

  StorageDirectory openLogDirectory(int loopIndex) {
    return LocalDirectory.openDirectory(getLogPath(loopIndex));
  }

  ReplaceableEngine openEngine(int loopIndex, RocksDbResources resources) {
    return new ReplaceableEngine(
        new RocksDbDirectory(
            path.resolve(LOOP_PREFIX + loopIndex),
            resources,
            isStateRebuildable(),
            createStateCheck(loopIndex)));
  }

  private boolean isStateRebuildable() {
    return findCluster()
        .filter(cluster -> cluster.founding().settings().replicationFactor() == 1)
        .isEmpty();
  }

  private StateCheck createStateCheck(int loopIndex) {
    Map<Integer, AppliedPosition> flushedPositions =
        NodeRecordFile.readIntactRecord(openNodeDirectory())
            .filter(record -> record.cluster() != null)
            .map(
                record ->
                    LoopRecord.readFlushedPositions(
                        openNodeDirectory(),
                        record.requireCluster().map(),
                        Endpoints.createEndpoint(record.nodeId(), loopIndex)))
            .orElse(Map.of());
    return new StateCheck(flushedPositions);
  }

  private Path getLogPath(int loopIndex) {
    return path.resolve(LOOP_PREFIX + loopIndex, LOG_NAME);
  }

  private Path getStatePath(int loopIndex) {
    return path.resolve(LOOP_PREFIX + loopIndex, "state");
  }

  @Override
  public void close() throws IOException {
    try {
      lockChannel.close();
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }
}
