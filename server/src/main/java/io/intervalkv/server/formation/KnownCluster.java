package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a node knows of its cluster.
 *
 * @param map the latest committed map that the node has seen. Its removed addresses include all
 *     removed initial nodes, although earlier releases recorded no removal in the map.
 */
public record KnownCluster(FoundingRecord founding, ClusterMap map) implements Encodable {
  public KnownCluster {
    map = addRemovedInitialNodes(map, founding);
  }

  private static ClusterMap addRemovedInitialNodes(ClusterMap map, FoundingRecord founding) {
    List<NodeAddress> unrecordedAddresses =
        founding.map().getNodes().stream()
            .filter(node -> !map.hasNode(node.nodeId()))
            .map(NodeInfo::address)
            .filter(address -> !map.getRemovedAddresses().contains(address))
            .toList();
    if (unrecordedAddresses.isEmpty()) {
      return map;
    }
    return new ClusterMap(
        map.getClusterId(),
        map.getEpoch(),
        map.getLastNodeId(),
        Stream.concat(unrecordedAddresses.stream(), map.getRemovedAddresses().stream()).toList(),
        map.getNodes(),
        map.getMetadataShard(),
        map.getDataShards(),
        map.getFormat(),
        map.getAccessList(),
        map.isRestoreRequired());
  }

  KnownCluster withMap(ClusterMap newMap) {
    return new KnownCluster(founding, newMap);
  }

  @Override
  public void encode(BinaryWriter writer) {
    founding.encode(writer);
    writer.writeNullable(map.getEpoch() == founding.map().getEpoch() ? null : map);
  }

  static KnownCluster decode(BinaryReader reader) {
    FoundingRecord founding = FoundingRecord.decode(reader);
    ClusterMap map = reader.readNullable(ClusterMap::decode);
    if (map != null && map.getClusterId() != founding.map().getClusterId()) {
      throw new MalformedDataException(
          "the latest map and the founding map have different cluster ids");
    }
    return new KnownCluster(founding, Objects.requireNonNullElse(map, founding.map()));
  }
}
