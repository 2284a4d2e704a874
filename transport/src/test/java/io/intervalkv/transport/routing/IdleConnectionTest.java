package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node has sent one request to each of many others, as in a recovery. Times are simulated. */
class IdleConnectionTest {
  private static final int NODE_COUNT = 256;
  private static final List<Integer> NODE_IDS =
      IntStream.rangeClosed(1, NODE_COUNT).boxed().toList();

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void closesIdleConnectionsGraduallyInTheSecondMinute() {
    cluster.map = createMap();
    cluster.script = call -> call.sendReply(new Reply.WatermarkReply(7, 0));
    ShardRouter router =
        new ShardRouter(cluster.loop, cluster, cluster.map, ScriptedCluster.getEndpoint(1));
    for (int shardId : NODE_IDS) {
      router.sendRequest(
          shardId,
          new Request.ReportResolved(shardId, 0, 0),
          cluster.loop.getNanosAfterMillis(1000),
          new RecordingReplyHandler());
    }

    cluster.loop.advanceMillis(60_000);
    assertThat(countOpenConnections()).isEqualTo(NODE_COUNT);
    for (int second = 0; second < 60; second++) {
      long openCount = countOpenConnections();
      cluster.loop.advanceMillis(1000);
      assertThat(openCount - countOpenConnections()).isLessThan(NODE_COUNT / 10);
    }
    assertThat(countOpenConnections()).isZero();
  }

  private long countOpenConnections() {
    return NODE_IDS.stream().mapToLong(cluster::countOpenConnections).sum();
  }

  /** Each node has the only replica of one shard. */
  private static ClusterMap createMap() {
    ClusterMap base = ScriptedCluster.createMap(1, NODE_IDS, List.of(1));
    long width = HashRange.SPACE_SIZE / NODE_COUNT;
    return new ClusterMap(
        ScriptedCluster.CLUSTER_ID,
        1,
        base.getNodes(),
        base.getMetadataShard(),
        NODE_IDS.stream()
            .map(
                id ->
                    new ShardInfo(
                        id,
                        new HashRange((id - 1) * width, id * width),
                        List.of(ScriptedCluster.getEndpoint(id))))
            .toList());
  }
}
