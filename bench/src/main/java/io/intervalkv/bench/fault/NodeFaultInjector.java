package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Injects the node faults of a benchmark into a local cluster. */
public final class NodeFaultInjector {
  private static final List<NodeFault> NODE_FAULTS = List.of(NodeFault.values());
  private static final long FOLLOWER_POLL_MILLIS = 100;
  private static final long MIN_RANDOM_MILLIS = 300;
  private static final long MAX_RANDOM_MILLIS = 3000;

  private final InstrumentedCluster cluster;
  private final Supplier<Map<NodeAddress, Integer>> leaderCountSupplier;
  private final Timeline timeline;
  private final Consumer<String> eventConsumer;

  /**
   * @param leaderCountSupplier returns how many data shards each node leads now
   * @param eventConsumer receives a description of each action
   */
  public NodeFaultInjector(
      InstrumentedCluster cluster,
      Supplier<Map<NodeAddress, Integer>> leaderCountSupplier,
      Timeline timeline,
      Consumer<String> eventConsumer) {
    this.cluster = cluster;
    this.leaderCountSupplier = leaderCountSupplier;
    this.timeline = timeline;
    this.eventConsumer = eventConsumer;
  }

  /** Returns, once the fault has ended, the number of data shards that the faulted nodes led. */
  public int injectFault(Fault fault, long seed) throws IOException, InterruptedException {
    if (fault == Fault.NO_STALLS) {
      return 0;
    }
    if (fault == Fault.STALLS) {
      HostStalls.injectStalls(
          cluster.getNodes(), timeline, new SplittableRandom(seed), eventConsumer);
      return 0;
    }
    if (fault == Fault.RANDOM) {
      return injectRandomFaults(new SplittableRandom(seed));
    }
    if (fault.isMaintenance()) {
      Timeline.sleepUntil(timeline.getMeasurementMillis(0.03));
      try (MaintenanceScenario scenario =
          new MaintenanceScenario(cluster, timeline, eventConsumer)) {
        if (fault == Fault.MEMBERSHIP) {
          scenario.changeMembership();
        } else {
          scenario.restartNodes();
        }
      }
      return 0;
    }
    Timeline.sleepUntil(timeline.getMeasurementMillis(1.0 / 3));
    Map<NodeAddress, Integer> leaderCounts = leaderCountSupplier.get();
    if (fault == Fault.KILL_ALL) {
      cluster.getNodes().parallelStream().forEach(NodeProcess::kill);
      eventConsumer.accept("killed all nodes");
      cluster.getNodes().forEach(NodeProcess::start);
      eventConsumer.accept("restarted all nodes");
      return leaderCounts.values().stream().mapToInt(Integer::intValue).sum();
    }
    NodeProcess node =
        fault.isFollowerFault()
            ? cluster.getNodes().getLast()
            : cluster.getNode(
                Collections.max(leaderCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
    int ledShardCount = leaderCounts.getOrDefault(node.getAddress(), 0);
    // A follower takes over shards of a slow or failed leader, and returns them some seconds later.
    while (fault.isFollowerFault()
        && ledShardCount > 0
        && System.currentTimeMillis() < timeline.getMeasurementMillis(0.5)) {
      Thread.sleep(FOLLOWER_POLL_MILLIS);
      ledShardCount = leaderCountSupplier.get().getOrDefault(node.getAddress(), 0);
    }
    runFault(fault.getNodeFault(), node, ledShardCount, timeline.getMeasurementMillis(2.0 / 3));
    return ledShardCount;
  }

  private int injectRandomFaults(RandomGenerator random) throws InterruptedException {
    int totalShardCount = 0;
    Timeline.sleepUntil(timeline.getMeasurementStartMillis());
    while (System.currentTimeMillis() < timeline.getEndMillis()) {
      NodeFault fault = NODE_FAULTS.get(random.nextInt(NODE_FAULTS.size()));
      NodeProcess node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      int ledShardCount = leaderCountSupplier.get().getOrDefault(node.getAddress(), 0);
      totalShardCount += ledShardCount;
      runFault(fault, node, ledShardCount, drawEndMillis(random));
      // A second fault before the node has recovered would remove the majority of its shards.
      cluster.waitUntilServing();
      Timeline.sleepUntil(drawEndMillis(random));
    }
    return totalShardCount;
  }

  private long drawEndMillis(RandomGenerator random) {
    return Math.min(
        timeline.getEndMillis(),
        System.currentTimeMillis() + random.nextLong(MIN_RANDOM_MILLIS, MAX_RANDOM_MILLIS));
  }

  private void runFault(NodeFault fault, NodeProcess node, int ledShardCount, long endMillis)
      throws InterruptedException {
    eventConsumer.accept(
        "%s, which led %d shards".formatted(fault.beginFault(cluster, node), ledShardCount));
    Timeline.sleepUntil(endMillis);
    eventConsumer.accept(fault.endFault(cluster, node));
  }
}
