package io.intervalkv.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A session learns of a finalization before the leader of shard 1, which hosts no metadata replica.
 */
class FormatActivationTest {
  private static final int NEW_VERSION = Releases.NEW.formats().maxVersion();

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterConfiguration.DEFAULT.withTwoGroups().withPreferredLeaders(), Releases.OLD);

  @Test
  void commitsALongDigestOnceTheLeaderHasTheMap() {
    upgradeAllNodes();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    SimulatedNode staleNode = cluster.findLeader(1).orElseThrow();
    FrameRule laterMaps =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.target().equals(staleNode.getMachine())
                        && (frame.purpose() == Handshake.Purpose.GOSSIP
                            || frame.reply() instanceof Reply.MapReply)
                        && staleNode.listMaps().getFirst().getFormat().isFinalizing());
    List<Frame> refusals = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.reply() instanceof Reply.Failure failure
                  && failure.message().contains("needs format version")) {
                refusals.add(frame);
              }
            });
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    cluster.waitForResult(
        cluster
            .startClient()
            .sendMembershipRequest(
                getMap(), new Request.FinalizeUpgrade(NEW_VERSION), Duration.ofSeconds(5)));
    cluster.waitUntil("the activation", () -> getMap().getFormat().activeVersion() == NEW_VERSION);
    runRequests(database, "first").forEach(cluster::waitForResult);
    cluster.waitUntil(
        "the session's map",
        () -> database.getClusterMap().getFormat().activeVersion() == NEW_VERSION);

    List<CompletableFuture<String>> results = runRequests(database, "second");
    cluster.waitUntil("a refusal", () -> !refusals.isEmpty());
    laterMaps.releaseFrames();

    assertThat(results).map(cluster::waitForResult).containsOnly("second");
  }

  /** The rows of 16 requests are on all shards. */
  private static List<CompletableFuture<String>> runRequests(Database database, String scope) {
    return IntStream.range(0, 16)
        .mapToObj(
            index ->
                database.runTransactionAsync(
                    TransactionOptions.DEFAULT.withIdempotencyKey(
                        scope, "request" + index, scope.getBytes(UTF_8)),
                    ResultCodec.STRING,
                    _ -> CompletableFuture.completedFuture(scope)))
        .toList();
  }

  private void upgradeAllNodes() {
    cluster.setReleaseSelector(() -> Releases.NEW);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().installRelease(Releases.NEW);
      node.kill();
      node.start();
      cluster.waitUntil(
          "the report of the release",
          () -> node.findMember(getMap()).orElseThrow().release().equals(Releases.NEW));
      cluster.waitUntilHealthy();
    }
  }

  private ClusterMap getMap() {
    return cluster.findLatestMap().orElseThrow();
  }
}
