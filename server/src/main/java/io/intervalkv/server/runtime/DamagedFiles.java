package io.intervalkv.server.runtime;

import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the files of a node that has lost both copies of its record to {@code damaged}, and leaves
 * a directory whose replicas all recover from their peers. The files pass through {@code
 * damaged.tmp}, whose presence makes the next start finish an interrupted move.
 */
final class DamagedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamagedFiles.class);
  static final String FINAL_NAME = "damaged";
  private static final String STAGING_NAME = "damaged.tmp";

  private final DataDirectory directory;
  private final Path finalPath;
  private final Path stagingPath;

  DamagedFiles(DataDirectory directory) {
    this.directory = directory;
    this.finalPath = directory.getPath().resolve(FINAL_NAME);
    this.stagingPath = directory.getPath().resolve(STAGING_NAME);
  }

  boolean isMoveInterrupted() {
    return Files.exists(stagingPath);
  }

  /** Each step can be repeated after a crash. */
  void moveFiles() {
    try {
      StorageDirectory staging = LocalDirectory.openDirectory(stagingPath);
      StorageDirectory root = directory.openNodeDirectory();
      Optional<NodeRecord> record = NodeRecordFile.readIntactRecord(root);
      for (String name : root.listFiles()) {
        Path source = directory.getPath().resolve(name);
        Path target = stagingPath.resolve(name);
        // After an earlier attempt has staged a name, the source is its empty replacement.
        if (name.equals(NodeRecordFile.FILE_NAME) && !Files.exists(target)) {
          Files.createLink(target, source);
        } else if (name.startsWith(DataDirectory.LOOP_PREFIX) && !Files.exists(target)) {
          Files.move(source, target);
        }
      }
      staging.syncDirectory();
      root.syncDirectory();
      NodeRecordFile.recordDataLoss(root, new SecureRandom().nextLong(), FormatRange.SUPPORTED);
      directory.createLoopDirectories(
          record
              .filter(stored -> stored.cluster() != null)
              .map(stored -> stored.requireMember().loopCount())
              .orElseGet(() -> DataDirectory.countLoopDirectories(stagingPath)));
      keepOneCopy(root, staging);
    } catch (IOException exception) {
      throw new StorageIoException(
          "cannot move the damaged files to " + finalPath + ": " + exception, exception);
    }
  }

  private void keepOneCopy(StorageDirectory root, StorageDirectory staging) throws IOException {
    // Files of an unfinished rebuild must not replace what may be the last copy of a shard.
    boolean wasRebuilding =
        NodeRecordFile.readIntactRecord(staging)
            .filter(record -> !record.recoveringShardIds().isEmpty())
            .isPresent();
    if (wasRebuilding && Files.exists(finalPath)) {
      LocalDirectory.deleteTree(stagingPath);
    } else {
      LocalDirectory.deleteTree(finalPath);
      root.renameFile(STAGING_NAME, FINAL_NAME);
    }
    root.syncDirectory();
    LOGGER.warn(
        "The node rebuilds its replicas from their peers. {} holds the damaged files; delete it once the rebuild has finished",
        finalPath);
  }
}
