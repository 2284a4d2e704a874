package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The durable state and the settings of an initial node.
 *
 * @param founding null if the node is unformatted
 */
record FormationReport(
    long roundId,
    long diskId,
    NodeInfo node,
    ClusterSettings settings,
    @Nullable FoundingRecord founding)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(roundId);
    writer.writeLong(diskId);
    node.encode(writer);
    settings.encode(writer);
    writer.writeBoolean(founding != null);
    if (founding != null) {
      founding.encode(writer);
    }
  }

  static FormationReport decode(BinaryReader reader) {
    FormationReport report =
        new FormationReport(
            reader.readLong(),
            reader.readLong(),
            NodeInfo.decode(reader),
            ClusterSettings.decode(reader),
            reader.readBoolean() ? FoundingRecord.decode(reader) : null);
    reader.requireEnd();
    if (report.node.loopCount() < 1 || report.node.loopCount() > Endpoints.MAX_LOOP_COUNT) {
      throw new MalformedDataException("invalid loop count " + report.node.loopCount());
    }
    return report;
  }
}
