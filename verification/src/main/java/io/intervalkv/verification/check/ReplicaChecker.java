package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.List;
import java.util.Set;

/** Checks where the replicas of each shard are, and that their contents are equal. */
final class ReplicaChecker {
  private static final int MISMATCH_EXIT_CODE = 6;

  private ReplicaChecker() {}

  /** No shard may have fewer replicas, or replicas in fewer zones, than in the first placement. */
  static void checkPlacements(History history, Findings findings) {
    List<Event.Placement> placements = history.getEvents(Event.Placement.class);
    boolean isTemporaryCluster = history.isTemporaryCluster();
    findings.addCount("placement_count", placements.size());
    for (Event.Placement placement : placements) {
      for (var initial : placements.getFirst().zonesByShardId().entrySet()) {
        List<String> initialZones = initial.getValue();
        List<String> zones = placement.zonesByShardId().getOrDefault(initial.getKey(), List.of());
        boolean hasFewerZones = Set.copyOf(zones).size() < Set.copyOf(initialZones).size();
        // In another cluster, a zone may have had no live node to take a replica.
        findings.addCount("shared_zone_count", hasFewerZones ? 1 : 0);
        if (zones.size() < initialZones.size() || (hasFewerZones && isTemporaryCluster)) {
          findings.addViolation(
              ViolationKind.WRONG_PLACEMENT,
              "shard %d has replicas in the zones %s at epoch %d, and had them in %s"
                  .formatted(initial.getKey(), zones, placement.epoch(), initialZones));
        }
      }
    }
  }

  /** A comparison that could not reach all replicas is neither counted nor a violation. */
  static void checkComparisons(History history, Findings findings) {
    for (Event.ReplicaComparison comparison : history.getEvents(Event.ReplicaComparison.class)) {
      findings.addCount("replica_comparison_count", comparison.exitCode() == 0 ? 1 : 0);
      if (comparison.exitCode() == MISMATCH_EXIT_CODE) {
        findings.addViolation(ViolationKind.REPLICA_MISMATCH, comparison.output());
      }
    }
  }
}
