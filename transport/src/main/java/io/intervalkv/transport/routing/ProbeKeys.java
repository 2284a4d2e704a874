package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.HashRange;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a key of each data shard for its probes. A search hashes about one candidate per shard of
 * the cluster, so it keeps those of the other shards too.
 */
final class ProbeKeys {
  private final Map<Integer, Key> keysByShardId = new HashMap<>();
  private long nextCandidate;

  Key findKey(ClusterMap map, int shardId) {
    HashRange range = map.getShard(shardId).range();
    Key key = keysByShardId.get(shardId);
    if (key != null && !range.contains(key.getHashPosition())) {
      keysByShardId.clear();
      nextCandidate = 0;
      key = null;
    }
    while (key == null) {
      Key candidate = Key.of(Long.toString(nextCandidate++));
      keysByShardId.putIfAbsent(map.findShardId(candidate.getHashPosition()), candidate);
      key = keysByShardId.get(shardId);
    }
    return key.withNamespace(Key.PROBE_NAMESPACE);
  }
}
