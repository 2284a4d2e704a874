package io.intervalkv.simulation.scale;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.transport.Handshake;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Counts the packets that each node sends or receives. Frames of one instant share a packet. */
final class TrafficMeter {
  private record Link(Machine source, Machine target, Handshake.Purpose purpose) {}

  private final SimulatedCluster cluster;
  private final Map<Machine, Long> packetCounts = new HashMap<>();
  private final Set<Link> presentLinks = new HashSet<>();
  private Predicate<Frame> filter = _ -> true;
  private long presentNanos;

  TrafficMeter(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNetwork().addObserver(this::countFrame);
  }

  /** Resets the counts, and from now on counts the frames that match {@code newFilter}. */
  void startCounting(Predicate<Frame> newFilter) {
    filter = newFilter;
    packetCounts.clear();
  }

  LongSummaryStatistics summarizeNodes() {
    return cluster.getNodes().stream()
        .mapToLong(node -> packetCounts.getOrDefault(node.getMachine(), 0L))
        .summaryStatistics();
  }

  private void countFrame(Frame frame) {
    if (cluster.getScheduler().getNowNanos() != presentNanos) {
      presentNanos = cluster.getScheduler().getNowNanos();
      presentLinks.clear();
    }
    if (filter.test(frame)
        && presentLinks.add(new Link(frame.source(), frame.target(), frame.purpose()))) {
      packetCounts.merge(frame.source(), 1L, Long::sum);
      packetCounts.merge(frame.target(), 1L, Long::sum);
    }
  }
}
