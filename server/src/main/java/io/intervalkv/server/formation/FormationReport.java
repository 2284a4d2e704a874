package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The durable state and the settings of a node.
 *
 * @param cluster null if the node is unformatted
 */
record FormationReport(
    long roundId,
    long diskId,
    NodeInfo node,
    ClusterSettings settings,
    @Nullable KnownCluster cluster)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(roundId);
    writer.writeLong(diskId);
    node.encode(writer);
    settings.encode(writer);
    writer.writeNullable(cluster);
  }

  static FormationReport decode(BinaryReader reader) {
    FormationReport report =
        new FormationReport(
            reader.readLong(),
            reader.readLong(),
            NodeInfo.decode(reader),
            ClusterSettings.decode(reader),
            reader.readNullable(KnownCluster::decode));
    reader.requireEnd();
    if (report.node.loopCount() < 1 || report.node.loopCount() > Endpoints.MAX_LOOP_COUNT) {
      throw new MalformedDataException("invalid loop count " + report.node.loopCount());
    }
    return report;
  }
}
