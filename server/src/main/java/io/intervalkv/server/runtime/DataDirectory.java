package io.intervalkv.server.runtime;

import io.intervalkv.protocol.file.PrivateFiles;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.server.formation.SettingsCheck;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked data directory of a node. It holds {@code lock}, {@code node.meta}, and for each loop
 * {@code loop-N/log} and {@code loop-N/state}.
 */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  /**
   * The directories that this process has locked. Closing any descriptor of a file releases the
   * process's POSIX lock on it, so a second attempt must fail before it opens the file.
   */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  static final String LOOP_PREFIX = "loop-";
  private static final String PROBE_NAME = "probe.tmp";
  private static final int PROBE_BYTES = 4096;

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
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
          lockChannel = tryLockFile(path.resolve("lock"));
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
   * The modes of the directories protect the files: RocksDB creates its own with the umask, and a
   * new mode would alter the change time of {@code origin}, which the restart check compares. The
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

  /**
   * Checks the directory against {@code config} without modifying it.
   *
   * @return the loop count that the node must run with
   * @throws CorruptStorageException if a part of the directory is missing or damaged
   */
  int verifyContent(NodeConfig config, int defaultLoopCount) {
    Optional<NodeRecord> storedRecord = NodeRecordFile.readRecord(openNodeDirectory());
    Optional<NodeRecord> joinedRecord = storedRecord.filter(record -> record.cluster() != null);
    boolean isAutomatic = config.loopCount() == NodeConfig.AUTOMATIC_LOOP_COUNT;
    if (joinedRecord.isEmpty()) {
      // The log is first written after the node has joined a cluster.
      if (Files.isDirectory(getLogPath(0)) && !openLogDirectory(0).listFiles().isEmpty()) {
        throw createIncompleteException("it has a log, but no record of its cluster");
      }
      int formerLoopCount =
          storedRecord.filter(NodeRecord::isLostMember).isPresent()
              ? countLoopDirectories(path)
              : 0;
      int automaticLoopCount = formerLoopCount > 0 ? formerLoopCount : defaultLoopCount;
      return isAutomatic ? automaticLoopCount : config.loopCount();
    }
    NodeRecord record = joinedRecord.get();
    int storedLoopCount = record.requireMember().loopCount();
    int loopCount = isAutomatic ? storedLoopCount : config.loopCount();
    SettingsCheck.verifyRecord(record, config.cluster(), config.describeNode(loopCount));
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      for (Path requiredPath : List.of(getLogPath(loopIndex), getStatePath(loopIndex))) {
        if (!Files.isDirectory(requiredPath)) {
          throw createIncompleteException(requiredPath + " is missing");
        }
      }
    }
    return loopCount;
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
    try {
      for (String name : root.listFiles()) {
        if (name.startsWith(LOOP_PREFIX)) {
          DamagedFiles.deleteTree(path.resolve(name));
        }
      }
    } catch (IOException exception) {
      throw new StorageIoException("cannot empty " + path + ": " + exception, exception);
    }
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
   * full disk it first deletes the trash files of the engines, which must be closed.
   */
  @Nullable String findWriteError(long requiredBytes) {
    try {
      if (getFreeBytes() < requiredBytes) {
        for (int loopIndex = 0; loopIndex < countLoopDirectories(path); loopIndex++) {
          RocksDbEngine.deleteTrashFiles(getStatePath(loopIndex));
        }
      }
      long freeBytes = getFreeBytes();
      if (freeBytes < requiredBytes) {
        return "the disk of %s is full: %d MiB are free, and the node needs %d MiB"
            .formatted(path, freeBytes >> 20, requiredBytes >> 20);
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

  StorageDirectory openNodeDirectory() {
    return LocalDirectory.openDirectory(path);
  }

  StorageDirectory openLogDirectory(int loopIndex) {
    return LocalDirectory.openDirectory(getLogPath(loopIndex));
  }

  RocksDbEngine openEngine(int loopIndex, RocksDbResources resources) {
    LocalDirectory.openDirectory(getStatePath(loopIndex));
    return RocksDbEngine.openEngine(getStatePath(loopIndex), resources);
  }

  private Path getLogPath(int loopIndex) {
    return path.resolve(LOOP_PREFIX + loopIndex, "log");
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
