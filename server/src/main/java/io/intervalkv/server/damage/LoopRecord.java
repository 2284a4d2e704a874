package io.intervalkv.server.damage;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.file.AtomicFile;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.state.PositionFormat;
import io.intervalkv.storage.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What must outlive the log and the state store of one loop. Its file is in the node directory, and
 * exists once the log does. Confined to the loop after {@link LoopRecovery}.
 */
public final class LoopRecord implements StateStore.PositionRecorder {
  public static final String NAME_PREFIX = "node.loop-";

  private static final Logger LOGGER = LoggerFactory.getLogger(LoopRecord.class);
  private static final FileFormat FORMAT = new FileFormat(0x494B564C, 1); // "IKVL"

  /** By shard id. The log drops no entry after these positions. */
  final Map<Integer, AppliedPosition> flushedPositions = new TreeMap<>();

  /** The shards that have lost log entries, until the log itself has recorded that. */
  final Set<Integer> lostLogShardIds = new TreeSet<>();

  /** Whether a {@link LogCopy} existed at startup. Its files record that. */
  boolean hasLogCopy;

  boolean isStateDamaged;
  ScrubProgress scrubProgress = ScrubProgress.INITIAL;

  private final AtomicFile file;
  private final BlockingExecutor executor;
  private final List<Runnable> waitingCallbacks = new ArrayList<>();
  private boolean isWriting;

  LoopRecord(StorageDirectory nodeDirectory, int loopIndex, BlockingExecutor executor) {
    this.file = new AtomicFile(nodeDirectory, formatName(loopIndex), FORMAT);
    this.executor = executor;
  }

  /** Records that a loop of version 0.1.0, which had no such file, has a log. Blocks. */
  public static void createForExistingLog(StorageDirectory nodeDirectory, int loopIndex) {
    if (!hasFile(nodeDirectory, loopIndex)) {
      new AtomicFile(nodeDirectory, formatName(loopIndex), FORMAT).writeContent(_ -> {});
    }
  }

  /**
   * Returns the recorded positions of the replicas that {@code map} has on {@code endpoint}, by
   * shard id. Any other replica may have been deleted. Blocks, and modifies nothing.
   */
  public static Map<Integer, AppliedPosition> readFlushedPositions(
      StorageDirectory nodeDirectory, ClusterMap map, int endpoint) {
    Map<Integer, AppliedPosition> positions =
        readAllPositions(nodeDirectory, Endpoints.getLoopIndex(endpoint));
    positions
        .keySet()
        .retainAll(
            map.listAllShards().stream()
                .filter(shard -> shard.replicas().contains(endpoint))
                .map(ShardInfo::shardId)
                .toList());
    return positions;
  }

  /** Returns all recorded positions by shard id. Blocks, and modifies nothing. */
  static Map<Integer, AppliedPosition> readAllPositions(
      StorageDirectory nodeDirectory, int loopIndex) {
    Map<Integer, AppliedPosition> positions = new TreeMap<>();
    try {
      new AtomicFile(nodeDirectory, formatName(loopIndex), FORMAT)
          .readContent(
              reader -> {
                decodePositions(reader, positions);
                reader.skipBytes(reader.getRemainingBytes());
                return true;
              });
    } catch (CorruptStorageException _) {
      // The loop reports that when it loads the record.
    }
    return positions;
  }

  /** Blocks. */
  static boolean hasFile(StorageDirectory nodeDirectory, int loopIndex) {
    return nodeDirectory.listFiles().contains(formatName(loopIndex));
  }

  private static String formatName(int loopIndex) {
    return NAME_PREFIX + loopIndex + ".meta";
  }

  /** Returns whether the file exists. The loop can do without a damaged one. Blocks. */
  boolean loadFile() {
    try {
      return file.readContent(this::decodeFields).isPresent();
    } catch (CorruptStorageException exception) {
      LOGGER.warn("{}. It is written again", exception.getMessage());
      return true;
    }
  }

  /** Blocks. */
  void writeFile() {
    file.writeContent(this::encodeFields);
  }

  /** Writes the file in the background. Calls during one write share the next. */
  void saveFile(Runnable onDurable) {
    waitingCallbacks.add(onDurable);
    startWrite();
  }

  private void startWrite() {
    if (isWriting || waitingCallbacks.isEmpty()) {
      return;
    }
    isWriting = true;
    List<Runnable> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    BinaryWriter content = new BinaryWriter();
    encodeFields(content);
    executor.submit(
        () -> {
          file.writeContent(
              writer -> writer.writeRawBytes(content.getBuffer(), 0, content.getSize()));
          return true;
        },
        _ -> {
          isWriting = false;
          callbacks.forEach(Runnable::run);
          startWrite();
        });
  }

  @Override
  public void recordPositions(Map<Integer, AppliedPosition> positions, Runnable onDurable) {
    positions.forEach(this::advancePosition);
    saveFile(onDurable);
  }

  /** Flushes complete in any order. */
  void advancePosition(int shardId, AppliedPosition position) {
    flushedPositions.merge(
        shardId,
        position,
        (stored, _) -> position.position().isAppliedBefore(stored.position()) ? stored : position);
  }

  /** Forgets a deleted replica, whose position a later replica of its shard need not reach. */
  public void removeShard(int shardId) {
    flushedPositions.remove(shardId);
    saveFile(() -> {});
  }

  private void encodeFields(BinaryWriter writer) {
    writer.writeVarLong(flushedPositions.size());
    flushedPositions.forEach(
        (shardId, position) -> {
          writer.writeVarLong(shardId);
          writer.writeBytes(PositionFormat.encodePosition(position));
        });
    writer.writeIntArray(lostLogShardIds.stream().mapToInt(Integer::intValue).toArray());
    writer.writeBoolean(isStateDamaged);
    scrubProgress.encode(writer);
  }

  private static void decodePositions(
      BinaryReader reader, Map<Integer, AppliedPosition> positions) {
    int positionCount = reader.hasRemaining() ? reader.readVarInt() : 0;
    for (int index = 0; index < positionCount; index++) {
      positions.put(reader.readVarInt(), PositionFormat.decodePosition(reader.readBytes()));
    }
  }

  private LoopRecord decodeFields(BinaryReader reader) {
    if (reader.hasRemaining()) {
      decodePositions(reader, flushedPositions);
      lostLogShardIds.addAll(reader.readList(BinaryReader::readVarInt));
      isStateDamaged = reader.readBoolean();
      scrubProgress = ScrubProgress.decode(reader);
    }
    return this;
  }
}
