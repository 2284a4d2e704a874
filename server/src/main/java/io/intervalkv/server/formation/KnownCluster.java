package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Objects;

/**
 * What a node knows of its cluster.
 *
 * @param map the latest committed map that the node has seen
 */
public record KnownCluster(FoundingRecord founding, ClusterMap map) implements Encodable {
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
