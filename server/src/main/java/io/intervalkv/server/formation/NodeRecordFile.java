package io.intervalkv.server.formation;

import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.MirroredFile;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link NodeRecord} in one atomically replaced file of the node directory. */
public final class NodeRecordFile implements NodeRecordStore {
  public static final String FILE_NAME = "node.meta";
  public static final String COPY_NAME = FILE_NAME + MirroredFile.COPY_SUFFIX;

  /** An empty file that exists while the node id needs a {@link NodeIdConfirmation}. */
  private static final String UNCONFIRMED_NAME = "node-id.unconfirmed";

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRecordFile.class);
  private static final int MAGIC = 0x494B564E; // "IKVN"

  /**
   * Every release reads this file first, so its version guards the whole data directory. Raise it
   * with any change to another file that earlier releases cannot read.
   */
  private static final FileFormat FORMAT =
      new FileFormat(MAGIC, /* minVersion= */ 2, /* version= */ 6);

  private record PendingWrite(NodeRecord record, Runnable onDurable) {}

  private final StorageDirectory directory;
  private final BlockingExecutor executor;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

  public NodeRecordFile(StorageDirectory directory, BlockingExecutor executor) {
    this.directory = directory;
    this.executor = executor;
  }

  /** Returns the record in {@code directory}, if there is one. Blocks, and modifies nothing. */
  public static Optional<NodeRecord> readRecord(StorageDirectory directory) {
    return new MirroredFile(directory, FILE_NAME, FORMAT).readContent(NodeRecord::decode);
  }

  /** Like {@link #readRecord}, but a damaged record counts as absent. */
  public static Optional<NodeRecord> readIntactRecord(StorageDirectory directory) {
    try {
      return readRecord(directory);
    } catch (CorruptStorageException _) {
      return Optional.empty();
    }
  }

  /**
   * Records that all replicas have lost their data. The node keeps its cluster, so that corruption
   * on all nodes cannot replace that with an empty one. Blocks.
   *
   * @param diskId random
   */
  public static void recordDataLoss(StorageDirectory directory, long diskId) {
    NodeRecord lost = NodeRecord.createLostMember(diskId);
    NodeRecord record =
        readIntactRecord(directory)
            .filter(stored -> stored.cluster() != null)
            .map(stored -> lost.joinCluster(stored.requireCluster(), stored.nodeId()))
            .orElse(lost);
    new MirroredFile(directory, FILE_NAME, FORMAT).writeContent(record);
  }

  /**
   * Returns whether the node took the id of a removed node from an outdated map. No shard has that
   * id as a member, so the owner deletes the loops' files, and then {@link #FILE_NAME}. Blocks.
   */
  public static boolean hasObsoleteId(StorageDirectory directory) {
    return isIdUnconfirmed(directory)
        && readIntactRecord(directory)
            .filter(record -> record.cluster() != null)
            .filter(record -> !record.requireCluster().map().hasNode(record.nodeId()))
            .isPresent();
  }

  private static boolean isIdUnconfirmed(StorageDirectory directory) {
    return directory.listFiles().contains(UNCONFIRMED_NAME);
  }

  @Override
  public void setIdConfirmed(boolean isConfirmed, Runnable onDurable) {
    executor.submit(
        () -> {
          if (!isConfirmed) {
            directory.createFile(UNCONFIRMED_NAME).close();
          } else if (isIdUnconfirmed(directory)) {
            directory.deleteFile(UNCONFIRMED_NAME);
          }
          directory.syncDirectory();
          return true;
        },
        _ -> onDurable.run());
  }

  @Override
  public void runIfIdUnconfirmed(Runnable task) {
    executor.submit(
        () -> isIdUnconfirmed(directory),
        isUnconfirmed -> {
          if (isUnconfirmed) {
            task.run();
          }
        });
  }

  @Override
  public void loadRecord(Consumer<Optional<NodeRecord>> callback) {
    executor.submit(
        () -> {
          // A crashed process may have renamed the file without making the rename durable.
          directory.syncDirectory();
          Optional<NodeRecord> record = readRecord(directory);
          record.ifPresent(this::rewriteOutdatedCopies);
          return record;
        },
        callback);
  }

  /** Precedes the opening of logs and state stores, which earlier releases then never reach. */
  private void rewriteOutdatedCopies(NodeRecord record) {
    try {
      FileFormat currentFormat = new FileFormat(MAGIC, FORMAT.version());
      if (new MirroredFile(directory, FILE_NAME, currentFormat)
          .hasEqualCopies(NodeRecord::decode)) {
        return;
      }
      LOGGER.warn(
          "One copy of {} is missing, old or damaged, and is written again",
          directory.describeFile(FILE_NAME));
    } catch (UnknownFormatVersionException _) {
      LOGGER.info(
          "{} is upgraded to format version {}. Earlier releases refuse this data directory",
          directory.describeFile(FILE_NAME),
          FORMAT.version());
    }
    new MirroredFile(directory, FILE_NAME, FORMAT).writeContent(record);
  }

  @Override
  public void saveRecord(NodeRecord record, Runnable onDurable) {
    pendingWrites.add(new PendingWrite(record, onDurable));
    if (pendingWrites.size() == 1) {
      writeFirstRecord();
    }
  }

  private void writeFirstRecord() {
    PendingWrite write = pendingWrites.getFirst();
    executor.submit(
        () -> {
          new MirroredFile(directory, FILE_NAME, FORMAT).writeContent(write.record());
          return true;
        },
        _ -> {
          pendingWrites.removeFirst();
          if (!pendingWrites.isEmpty()) {
            writeFirstRecord();
          }
          write.onDurable().run();
        });
  }
}
