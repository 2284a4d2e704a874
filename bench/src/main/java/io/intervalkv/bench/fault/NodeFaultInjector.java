package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.bench.cluster.NodeProcess;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Faults a node of a local cluster during the middle third of the measured period. */
public final class NodeFaultInjector {
  private final LocalCluster cluster;
  private final Supplier<Map<NodeAddress, Integer>> leaderCountSupplier;
  private final Timeline timeline;
  private final Consumer<String> eventConsumer;

  /**
   * @param leaderCountSupplier returns how many data shards each node leads now
   * @param eventConsumer receives a description of each signal
   */
  public NodeFaultInjector(
      LocalCluster cluster,
      Supplier<Map<NodeAddress, Integer>> leaderCountSupplier,
      Timeline timeline,
      Consumer<String> eventConsumer) {
    this.cluster = cluster;
    this.leaderCountSupplier = leaderCountSupplier;
    this.timeline = timeline;
    this.eventConsumer = eventConsumer;
  }

  /** Returns, once the fault has ended, the number of data shards that the faulted nodes led. */
  public int injectFault(Fault fault) throws InterruptedException {
    Timeline.sleepUntil(timeline.getMeasurementMillis(1.0 / 3));
    Map<NodeAddress, Integer> leaderCounts = leaderCountSupplier.get();
    if (fault == Fault.KILL_ALL) {
      cluster.getNodes().parallelStream().forEach(NodeProcess::kill);
      eventConsumer.accept("killed all nodes");
      cluster.getNodes().forEach(NodeProcess::start);
      eventConsumer.accept("restarted all nodes");
      return leaderCounts.values().stream().mapToInt(Integer::intValue).sum();
    }
    Comparator<Map.Entry<NodeAddress, Integer>> order = Map.Entry.comparingByValue();
    Map.Entry<NodeAddress, Integer> target =
        Collections.max(
            leaderCounts.entrySet(), fault == Fault.PAUSE_FOLLOWER ? order.reversed() : order);
    NodeProcess node = cluster.getNode(target.getKey());
    boolean isKill = fault == Fault.KILL_LEADER;
    if (isKill) {
      node.kill();
    } else {
      node.pause();
    }
    eventConsumer.accept(
        "%s %s, which led %d shards"
            .formatted(isKill ? "killed" : "paused", node, target.getValue()));
    Timeline.sleepUntil(timeline.getMeasurementMillis(2.0 / 3));
    if (isKill) {
      node.start();
    } else {
      node.resume();
    }
    eventConsumer.accept((isKill ? "restarted " : "resumed ") + node);
    return target.getValue();
  }
}
