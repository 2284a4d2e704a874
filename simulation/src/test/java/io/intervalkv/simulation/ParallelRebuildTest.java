package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A node with 14 replicas is lost and removed. The system properties {@code nodeCount}, {@code
 * shardCount} and {@code streamSeconds} enlarge the run. Times are simulated.
 */
class ParallelRebuildTest {
  private static final int NODE_COUNT = Integer.getInteger("nodeCount", 12);
  private static final int SHARD_COUNT = Integer.getInteger("shardCount", 56);

  /** The duration of one shard's copy at the rate of one stream. It is 30 s for 1 GB. */
  private static final int STREAM_SECONDS = Integer.getInteger("streamSeconds", 8);

  private static final int VALUE_BYTES = 2 << 10;
  private static final int VALUES_PER_SECOND = 8;
  private static final int LOST_NODE_ID = 1;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Scheduler(1, new Trace(null)), createConfiguration());

  /** Its chunks are as small as the values. */
  private static ClusterConfiguration createConfiguration() {
    ClusterConfiguration base =
        ClusterConfiguration.DEFAULT.withSize(NODE_COUNT, SHARD_COUNT).withWarmNodes();
    NodeTuning defaults = base.tuning();
    NodeTuning tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.log(),
            defaults.stateStore(),
            defaults.failureDetection(),
            defaults.shard(),
            SnapshotProgressTest.createConfiguration().tuning().repair(),
            defaults.requestLimits(),
            defaults.maxReplayBytes());
    return new ClusterConfiguration(
        base.loopCounts(),
        SHARD_COUNT,
        base.replicationFactor(),
        base.networkLatency(),
        base.diskLatency(),
        base.rowCacheBytes(),
        tuning.withMembership(
            MembershipSettings.DEFAULT.withSnapshotRate(VALUES_PER_SECOND * VALUE_BYTES)));
  }

  @Test
  void rebuildsFromBothSurvivorsAtTheirFullRates() {
    formCluster();
    List<Integer> shardIds =
        getMap().listHostedShards(LOST_NODE_ID).stream().map(ShardInfo::shardId).toList();
    loadShards(shardIds);
    // The logs are truncated meanwhile, so that they cannot fill a new replica.
    cluster.getScheduler().advanceTime(Duration.ofSeconds(15));

    cluster.getNodes().get(LOST_NODE_ID - 1).cutPower();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    cluster.waitForResult(
        cluster
            .startClient()
            .sendMembershipRequest(
                getMap(),
                new Request.SetNodeState(LOST_NODE_ID, NodeState.REMOVING),
                Duration.ofSeconds(5)));
    int seconds = 0;
    for (; getMap().hasNode(LOST_NODE_ID) && seconds < 30 * STREAM_SECONDS; seconds++) {
      cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    }

    // Each of the two survivors sends two streams at the full rate.
    int minSeconds = shardIds.size() * STREAM_SECONDS / 4;
    assertThat(seconds).isBetween(minSeconds - 1, minSeconds * 3 / 2);
  }

  private void formCluster() {
    List<SimulatedNode> nodes = cluster.getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      cluster.setZone(nodes.get(index), "zone" + index % 3);
    }
    nodes.forEach(SimulatedNode::start);
    cluster.waitForResult(cluster.initializeCluster());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    cluster.waitUntilHealthy();
  }

  private void loadShards(List<Integer> shardIds) {
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (int shardId : shardIds) {
      Key partition = ScriptedClusterFixture.findKey(database, shardId);
      for (int second = 0; second < STREAM_SECONDS; second++) {
        Transaction transaction = database.beginTransaction();
        for (int index = 0; index < VALUES_PER_SECOND; index++) {
          transaction.put(
              partition.withSort(new byte[] {(byte) second, (byte) index}), new byte[VALUE_BYTES]);
        }
        assertThat(cluster.waitForResult(transaction.commitAsync()).getStatus())
            .isEqualTo(CommitResult.Status.COMMITTED);
      }
    }
  }

  private ClusterMap getMap() {
    return cluster.findLatestMap().orElseThrow();
  }
}
