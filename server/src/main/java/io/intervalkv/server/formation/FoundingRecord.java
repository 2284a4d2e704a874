package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * The immutable result of cluster formation.
 *
 * @param diskIds the disk id that each node had when the cluster formed, in the order of node ids
 */
public record FoundingRecord(ClusterSettings settings, ClusterMap map, List<Long> diskIds)
    implements Encodable {
  public FoundingRecord {
    diskIds = List.copyOf(diskIds);
  }

  @Override
  public void encode(BinaryWriter writer) {
    settings.encode(writer);
    map.encode(writer);
    writer.writeVarLong(diskIds.size());
    diskIds.forEach(writer::writeLong);
  }

  static FoundingRecord decode(BinaryReader reader) {
    FoundingRecord founding =
        new FoundingRecord(
            ClusterSettings.decode(reader),
            ClusterMap.decode(reader),
            reader.readList(BinaryReader::readLong));
    if (founding.diskIds.size() != founding.settings.initialNodes().size()
        || !founding.map.getNodes().stream()
            .map(NodeInfo::address)
            .toList()
            .equals(founding.settings.initialNodes())) {
      throw new MalformedDataException(
          "the cluster map or the disk ids do not match " + founding.settings);
    }
    return founding;
  }
}
