package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.storage.engine.EngineReader;

/**
 * Produces the answer to one query of a replica under repair, from one engine snapshot, in blocking
 * steps that run one at a time.
 */
interface ChunkSource {
  /** A chunk also ends after it has scanned this multiple of its target size. */
  int MAX_SCAN_FACTOR = 8;

  /** The first byte of a query. The ordinals are part of the wire format. */
  enum QueryType {
    SNAPSHOT,
    OUTCOMES,
    ROWS
  }

  /** Reads the next chunk, which exceeds {@code targetBytes} by at most one entry. */
  SnapshotChunk readChunk(EngineReader snapshot, int targetBytes);

  /** Throws {@link MalformedDataException} if {@code query} is invalid. */
  static ChunkSource decodeQuery(byte[] query, ReplicaKeys keys) {
    BinaryReader reader = new BinaryReader(query);
    ChunkSource source =
        switch (reader.readEnum(QueryType.values())) {
          case SNAPSHOT -> new SnapshotSource(keys);
          case OUTCOMES -> OutcomeRepair.decodeQuery(reader, keys);
          case ROWS -> RowComparison.decodeQuery(reader, keys);
        };
    reader.requireEnd();
    return source;
  }
}
