package io.intervalkv.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.server.formation.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeListingTest {
  private static final int ACTIVE_VERSION = FormatRange.SUPPORTED.maxVersion();
  private static final Release OLD = new Release("a", FormatRange.SUPPORTED);
  private static final Release NEW =
      new Release("b", new FormatRange(ACTIVE_VERSION, ACTIVE_VERSION + 1));

  @Test
  void finalizesNothingIfNoBuildHasANewerFormat() {
    UpgradeListing listing = createListing(OLD, OLD, /* isSecondReachable= */ false);

    assertThat(listing.getTargetVersion()).isEqualTo(ACTIVE_VERSION);
    assertThat(listing.findObstacle()).isNull();
    assertThat(listing.formatLines().getFirst()).endsWith(": finalized");
  }

  @Test
  void isReadyOnceAllMembersAreNewAndReachable() {
    UpgradeListing listing = createListing(NEW, NEW, /* isSecondReachable= */ true);

    assertThat(listing.getTargetVersion()).isEqualTo(ACTIVE_VERSION + 1);
    assertThat(listing.findObstacle()).isNull();
    assertThat(listing.formatLines().getFirst()).endsWith(": ready");
  }

  @Test
  void namesAMemberThatIsOldUnknownOrUnreachable() {
    assertThat(createListing(NEW, OLD, true).findObstacle()).contains("node 2", "has the build a");
    assertThat(createListing(NEW, Release.UNKNOWN, true).findObstacle()).contains("build unknown");
    assertThat(createListing(NEW, NEW, false).findObstacle()).contains("node 2", "is down");
  }

  @Test
  void reportsACancellationOnlyFromAMapThatFollowsTheStart() {
    ClusterMap map = createListing(NEW, NEW, true).status().map();

    assertThat(UpgradeCommand.findPendingWork(map, ACTIVE_VERSION + 1, map.getEpoch() + 1))
        .isPresent();
    assertThatThrownBy(
            () -> UpgradeCommand.findPendingWork(map, ACTIVE_VERSION + 1, map.getEpoch()))
        .hasMessageContaining("the finalization was cancelled");
  }

  private static UpgradeListing createListing(
      Release firstRelease, Release secondRelease, boolean isSecondReachable) {
    List<NodeInfo> nodes =
        List.of(
            new NodeInfo(1, new NodeAddress("host", 1), "zone1", 1).withRelease(firstRelease),
            new NodeInfo(2, new NodeAddress("host", 2), "zone2", 1).withRelease(secondRelease));
    ClusterMap layout = Placement.createMap(1, nodes, 1, 2);
    ClusterMap map =
        new ClusterMap(
            1,
            1,
            2,
            List.of(),
            nodes,
            layout.getMetadataShard(),
            layout.getDataShards(),
            new FormatState(ACTIVE_VERSION));
    return new UpgradeListing(
        new ClusterStatus(
            map,
            List.of(
                createReport(nodes.getFirst(), true),
                createReport(nodes.getLast(), isSecondReachable))));
  }

  private static NodeReport createReport(NodeInfo node, boolean isReachable) {
    return isReachable
        ? new NodeReport(node, new NodeDetails(node.nodeId(), List.of(), List.of(), Map.of()), null)
        : new NodeReport(node, null, "timeout");
  }
}
