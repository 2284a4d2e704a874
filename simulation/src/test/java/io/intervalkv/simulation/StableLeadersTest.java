package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls and handovers that must cause no further change of leader. Times are simulated. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class StableLeadersTest {
  private static final int SHARD_COUNT = 3;
  private static final int RATE = 200;

  /** With this cost, one node commits about 550 transactions per second. */
  private static final Duration FRAME_COST = Duration.ofNanos(200_000);

  private final SimulatedCluster cluster;
  private final OpenLoad load;
  private final SimulatedNode leader;
  private final SimulatedNode follower;

  StableLeadersTest(int seed) {
    cluster = OverloadTest.startSettledCluster(seed, ClusterConfiguration.DEFAULT.withWarmNodes());
    load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout());
    load.runPhase(RATE, 8);
    leader = cluster.findLeader(1).orElseThrow();
    assertThat(countLedShards(leader)).isEqualTo(SHARD_COUNT);
    follower =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList().get(seed % 2);
  }

  /** The leader's queued pings report that it receives nothing from the follower. */
  @Test
  void followerDoesNotCampaignAfterItsOwnPause() {
    List<Frame> requests = observeMessages(follower, RaftMessage.VoteRequest.class);

    for (int pauseMillis = 200; pauseMillis < 210; pauseMillis++) {
      follower.pause(Duration.ofMillis(pauseMillis));
      load.runPhase(RATE, 1);
    }

    assertThat(requests).isEmpty();
  }

  @Test
  void keepsLeaderThatStallsBrieflyWhileOneFollowerCampaigns() {
    load.startPhase(RATE, 1, _ -> true);
    List<Frame> requests = observeMessages(follower, RaftMessage.VoteRequest.class);
    FrameRule stall =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.source().equals(leader.getMachine())
                        && frame.target().equals(follower.getMachine()));
    advanceMillis(95);
    assertThat(requests).isNotEmpty();

    leader.pause(Duration.ofMillis(45));
    advanceMillis(60);
    stall.releaseFrames();
    advanceMillis(500);

    assertThat(countLedShards(leader)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void saturatedLeadersGiveNoShardToAFollowerThatKeepsStalling() {
    limitCapacity();
    follower.pause(Duration.ofMillis(400));
    load.runPhase(RATE, 1);
    List<Frame> requests = observeMessages(follower, RaftMessage.VoteRequest.class);

    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      load.runPhase(4 * RATE, 2);
      follower.pause(Duration.ofMillis(400));
    }

    assertThat(requests).isEmpty();
    assertThat(countLedShards(leader)).isBetween(1L, 2L);
    load.runPhase(4 * RATE, 8);
    assertThat(countLedShards(follower)).isOne();
  }

  /** The votes of the successors wait for one slow sync, while their pings arrive. */
  @Test
  void saturatedLeaderWaitsForTheLateElectionsOfItsSuccessors() {
    limitCapacity();
    List<Frame> transfers = observeMessages(leader, RaftMessage.TimeoutNow.class);
    List<Frame> requests = observeMessages(leader, RaftMessage.VoteRequest.class);
    load.startPhase(6 * RATE, 2, _ -> true);
    cluster.waitUntil("two transfers", () -> transfers.size() == 2);

    transfers.forEach(frame -> frame.target().setDiskLatencyNanos(130_000_000));
    advanceMillis(30);
    transfers.forEach(frame -> frame.target().setDiskLatencyNanos(1_000_000));
    advanceMillis(300);

    assertThat(requests).isEmpty();
  }

  private void limitCapacity() {
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().setFrameCost(FRAME_COST));
    load.runPhase(RATE, 2);
    assertThat(countLedShards(leader)).isEqualTo(SHARD_COUNT);
  }

  /** Collects the messages of data shards that {@code sender} sends from now on. */
  private List<Frame> observeMessages(SimulatedNode sender, Class<? extends RaftMessage> type) {
    List<Frame> frames = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.source().equals(sender.getMachine()) && hasMessage(frame, type)) {
                frames.add(frame);
              }
            });
    return frames;
  }

  private static boolean hasMessage(Frame frame, Class<? extends RaftMessage> type) {
    return frame.message() instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.shardId() > 0
        && type.isInstance(raftFrame.message());
  }

  private long countLedShards(SimulatedNode node) {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .filter(shardId -> cluster.findLeader(shardId).filter(node::equals).isPresent())
        .count();
  }

  private void advanceMillis(long millis) {
    cluster.getScheduler().advanceTime(Duration.ofMillis(millis));
  }
}
