package io.intervalkv.client.status;

import java.util.List;
import java.util.Map;

/**
 * The state of one node.
 *
 * @param loops the event loops that have started
 * @param counters totals since the process started, by name
 */
public record NodeDetails(
    int nodeId,
    List<LoopDetails> loops,
    List<ReplicaDetails> replicas,
    Map<String, Long> counters) {
  public long countLeaders() {
    return replicas.stream()
        .filter(replica -> replica.role() == ReplicaDetails.Role.LEADER)
        .count();
  }
}
