package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.codec.FormatRange;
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

/**
 * Stores the {@link NodeRecord} in one atomically replaced file of the node directory.
 *
 * <p>Every release reads this file first, so its version guards the whole data directory. That is
 * the cluster's active format version, or the next one during a finalization.
 */
public final class NodeRecordFile implements NodeRecordStore {
  public static final String FILE_NAME = "node.meta";
  public static final String COPY_NAME = FILE_NAME + MirroredFile.COPY_SUFFIX;

  /** An empty file that exists while the node id needs a {@link NodeIdConfirmation}. */
  private static final String UNCONFIRMED_NAME = "node-id.unconfirmed";

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRecordFile.class);
  private static final int MAGIC = 0x494B564E; // "IKVN"

  /** The version of release 0.1.0. */
  private static final int MIN_VERSION = 2;

  private record PendingWrite(NodeRecord record, Runnable onDurable) {}

  private final StorageDirectory directory;
  private final BlockingExecutor executor;
  private final FormatRange formats;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

  public NodeRecordFile(
      StorageDirectory directory, BlockingExecutor executor, FormatRange formats) {
    this.formats = formats;
    this.directory = directory;
    this.executor = executor;
  }

  /** Returns the record in {@code directory}, if there is one. Blocks, and modifies nothing. */
  public static Optional<NodeRecord> readRecord(StorageDirectory directory) {
    return readRecord(directory, FormatRange.SUPPORTED);
  }

  /** Reads the record as a build with {@code formats} would. */
  public static Optional<NodeRecord> readRecord(StorageDirectory directory, FormatRange formats) {
    FileFormat format = new FileFormat(MAGIC, MIN_VERSION, formats.maxVersion());
    return new MirroredFile(directory, FILE_NAME, format).readContent(NodeRecord::decode);
  }

  private static FormatState getFormatState(NodeRecord record, FormatRange formats) {
    KnownCluster cluster = record.cluster();
    return cluster == null ? new FormatState(formats.minVersion()) : cluster.map().getFormat();
  }

  /** Returns the file with exactly the version that a build with {@code formats} writes. */
  private static MirroredFile openFile(
      StorageDirectory directory, NodeRecord record, FormatRange formats) {
    FormatState state = getFormatState(record, formats);
    int version = state.isMarkRequired(formats) ? state.getNextVersion() : state.activeVersion();
    return new MirroredFile(directory, FILE_NAME, new FileFormat(MAGIC, version));
  }

  private static void writeRecord(
      StorageDirectory directory, NodeRecord record, FormatRange formats) {
    byte[] content = record.encodeToBytes(getFormatState(record, formats).activeVersion());
    openFile(directory, record, formats)
        .writeContent(writer -> writer.writeRawBytes(content, 0, content.length));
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
  public static void recordDataLoss(StorageDirectory directory, long diskId, FormatRange formats) {
    NodeRecord lost = NodeRecord.createLostMember(diskId);
    NodeRecord record =
        readIntactRecord(directory)
            .filter(stored -> stored.cluster() != null)
            .map(stored -> lost.joinCluster(stored.requireCluster(), stored.nodeId()))
            .orElse(lost);
    writeRecord(directory, record, formats);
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
          Optional<NodeRecord> record = readRecord(directory, formats);
          record.ifPresent(this::rewriteOutdatedCopies);
          return record;
        },
        callback);
  }

  /** Precedes the opening of logs and state stores, which earlier releases then never reach. */
  private void rewriteOutdatedCopies(NodeRecord record) {
    try {
      if (openFile(directory, record, formats).hasEqualCopies(NodeRecord::decode)) {
        return;
      }
      LOGGER.warn(
          "One copy of {} is missing, old or damaged, and is written again",
          directory.describeFile(FILE_NAME));
    } catch (UnknownFormatVersionException _) {
      LOGGER.info(
          "{} is rewritten in the cluster's format version {}. Releases without it refuse this data directory",
          directory.describeFile(FILE_NAME),
          getFormatState(record, formats).activeVersion());
    }
    writeRecord(directory, record, formats);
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
          writeRecord(directory, write.record(), formats);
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
