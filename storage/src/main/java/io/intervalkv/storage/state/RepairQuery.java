package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineReader;

/**
 * What a replica under repair asks of a complete one, for {@link ReplicaState#openSnapshot}.
 *
 * @param minIndex the source must have applied this index, at which the query was created
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record RepairQuery(byte[] data, long minIndex) {
  /** Asks for the argument of {@link ReplicaState#installSnapshot}. */
  public static RepairQuery createSnapshotQuery(long minIndex) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeEnum(ChunkSource.QueryType.SNAPSHOT);
    return new RepairQuery(writer.toByteArray(), minIndex);
  }

  @SuppressWarnings("EnumOrdinal")
  public boolean isSnapshotQuery() {
    return data.length > 0 && data[0] == ChunkSource.QueryType.SNAPSHOT.ordinal();
  }

  /** Describes the data of an incomplete replica from its stored progress on. Blocks. */
  static RepairQuery createNextQuery(EngineReader snapshot, ReplicaKeys keys, int targetBytes) {
    RepairProgress progress = RepairProgress.load(snapshot, keys);
    BinaryWriter writer = new BinaryWriter();
    if (progress.phase() == RepairProgress.Phase.OUTCOMES) {
      OutcomeRepair.encodeQuery(progress, writer);
    } else {
      RowComparison.encodeQuery(snapshot, keys, progress.nextKey(), targetBytes, writer);
    }
    return new RepairQuery(writer.toByteArray(), keys.readAppliedIndex(snapshot));
  }
}
