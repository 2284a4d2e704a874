package io.intervalkv.server.damage;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.file.AtomicFile;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageDirectory;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of each shard through which a recovery of one loop's log may have skipped entries. It
 * has a file of its own, which releases of format 6 ignore, so it is kept before a finalization
 * too. An obsolete index can only delay a snapshot. Blocks.
 */
final class LogGaps {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogGaps.class);
  private static final FileFormat FORMAT = new FileFormat(0x494B5647, 1); // "IKVG"

  private final AtomicFile file;
  private final Map<Integer, Long> indexesByShardId = new TreeMap<>();

  /** Whether the file is damaged, so that the log of any shard may start at a gap. */
  private boolean isLost;

  private boolean isChanged;

  LogGaps(StorageDirectory nodeDirectory, int loopIndex) {
    file = new AtomicFile(nodeDirectory, LoopRecord.NAME_PREFIX + loopIndex + ".gaps", FORMAT);
    try {
      file.readContent(LogGaps::decodeIndexes).ifPresent(indexesByShardId::putAll);
    } catch (CorruptStorageException exception) {
      LOGGER.warn("{}. It is written again", exception.getMessage());
      isLost = true;
      isChanged = true;
    }
  }

  /** See {@link io.intervalkv.storage.wal.RecoveryHost#updateGapIndex}. */
  long updateGapIndex(int shardId, long baseIndex, boolean hasGap) {
    if ((hasGap || isLost) && baseIndex > 0) {
      indexesByShardId.put(shardId, baseIndex);
      isChanged = true;
    }
    return indexesByShardId.getOrDefault(shardId, 0L);
  }

  void writeFileIfChanged() {
    if (isChanged) {
      file.writeContent(this::encodeIndexes);
    }
  }

  private void encodeIndexes(BinaryWriter writer) {
    indexesByShardId.forEach(
        (shardId, index) -> {
          writer.writeVarLong(shardId);
          writer.writeVarLong(index);
        });
  }

  private static Map<Integer, Long> decodeIndexes(BinaryReader reader) {
    Map<Integer, Long> indexes = new TreeMap<>();
    while (reader.hasRemaining()) {
      indexes.put(reader.readVarInt(), reader.readVarLong());
    }
    return indexes;
  }
}
