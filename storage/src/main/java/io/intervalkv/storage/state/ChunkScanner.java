package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;

/** Divides one replica's entries into snapshot chunks, in steps that run one at a time. */
final class ChunkScanner {
  /** A part of an oversized queue record. Its key extends that of the record. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record RecordPart(byte[] key, byte[] value) {}

  private final ReplicaScanner scanner;
  private final ArrayDeque<RecordPart> pendingParts = new ArrayDeque<>();
  private boolean isScanComplete;

  ChunkScanner(ReplicaScanner scanner) {
    this.scanner = scanner;
  }

  SnapshotChunk readChunk(EngineSnapshot snapshot, int targetBytes) {
    BinaryWriter chunk = ChunkFormat.startChunk();
    RecordPart part = pendingParts.pollFirst();
    if (part != null) {
      ChunkFormat.writeEntry(chunk, KeySpace.METADATA, part.key, part.value);
    } else {
      isScanComplete =
          scanner.scanEntries(
              snapshot,
              targetBytes,
              (keySpace, key, value) -> addEntry(chunk, keySpace, key, value));
    }
    return new SnapshotChunk(chunk.toByteArray(), isScanComplete && pendingParts.isEmpty());
  }

  private void addEntry(BinaryWriter chunk, KeySpace keySpace, byte[] key, byte[] value) {
    if (keySpace != KeySpace.METADATA
        || ReplicaKeys.getType(key) != ReplicaKeys.GC_QUEUE
        || value.length <= GarbageCollector.MAX_RECORD_BYTES) {
      ChunkFormat.writeEntry(chunk, keySpace, key, value);
      return;
    }
    List<byte[]> parts = GarbageCollector.splitOversizedRecord(value);
    for (int index = 0; index < parts.size(); index++) {
      ByteBuffer partKey = ByteBuffer.allocate(key.length + Integer.BYTES).put(key).putInt(index);
      pendingParts.addLast(new RecordPart(partKey.array(), parts.get(index)));
    }
  }
}
