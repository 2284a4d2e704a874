package io.intervalkv.server.peer;

import io.intervalkv.protocol.cluster.Endpoints;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Computes the {@link NodeHealth} of one node from the samples of its loops, and collects that of
 * its peers. All loops decide on the same {@link View}, so their shards move together. Thread-safe.
 */
public final class HealthMonitor {
  /** About 2 s of an active node. An idle one has few samples, and so keeps its value. */
  private static final double SCHEDULING_SAMPLE_COUNT = 200;

  /** The health of this node and of its peers, by node id, at the start of a decision interval. */
  public record View(long number, Map<Integer, NodeHealth> healthByNodeId) {}

  /** See {@link LoopSampler}. */
  record LoopSample(long storageNanos, long roundTripNanos, boolean isOverloaded) {}

  private final FailureDetectionSettings settings;
  private final SchedulingProbe probe;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final Map<Integer, LoopSample> samplesByEndpoint = new TreeMap<>();
  private final Map<Integer, NodeHealth> healthByNodeId = new HashMap<>();

  /** The health of this node at the previous sample of each loop. */
  private final Map<Integer, NodeHealth> previousHealthByEndpoint = new HashMap<>();

  private long nextViewNanos = Long.MIN_VALUE;

  /** Only the callback of the one running probe writes it. */
  private volatile double schedulingNanos;

  private volatile NodeHealth localHealth = NodeHealth.UNKNOWN;
  private volatile View view = new View(0, Map.of());

  public HealthMonitor(FailureDetectionSettings settings, SchedulingProbe probe) {
    this.settings = settings;
    this.probe = probe;
  }

  public NodeHealth getLocalHealth() {
    return localHealth;
  }

  public View getView() {
    return view;
  }

  /** Takes one sample at a random time of the next tick, unless another loop does. */
  void probeScheduling(RandomGenerator random) {
    if (isProbing.compareAndSet(false, true)) {
      probe.measureDelay(
          random.nextLong(settings.tickInterval().toNanos()), this::recordSchedulingDelay);
    }
  }

  private void recordSchedulingDelay(long delayNanos) {
    // A longer stall is a failure, which has its own consequences.
    long sampleNanos = Math.clamp(delayNanos, 0, settings.minElectionTimeout().toNanos());
    double meanNanos = schedulingNanos;
    schedulingNanos = meanNanos + (sampleNanos - meanNanos) / SCHEDULING_SAMPLE_COUNT;
    isProbing.set(false);
  }

  synchronized void recordLoop(
      int endpoint, LoopSample newSample, List<Peer> peers, long nowNanos) {
    samplesByEndpoint.put(endpoint, newSample);
    Collection<LoopSample> samples = samplesByEndpoint.values();
    localHealth =
        new NodeHealth(
            toMicros((long) schedulingNanos),
            toMicros(samples.stream().mapToLong(LoopSample::storageNanos).max().orElseThrow()),
            toMicros(samples.stream().mapToLong(LoopSample::roundTripNanos).max().orElseThrow()),
            samples.stream().anyMatch(LoopSample::isOverloaded));
    for (Peer peer : peers) {
      if (peer.isResponsive()) {
        healthByNodeId.put(Endpoints.getNodeId(peer.getEndpoint()), peer.getNodeHealth());
      }
    }
    // The health of a peer is up to one window old. If all nodes slow down together, only the
    // latest
    // local value would make each one appear the slowest to itself.
    NodeHealth previousHealth = previousHealthByEndpoint.put(endpoint, localHealth);
    healthByNodeId.put(
        Endpoints.getNodeId(endpoint),
        previousHealth != null && previousHealth.getDelayMicros() < localHealth.getDelayMicros()
            ? previousHealth
            : localHealth);
    if (nowNanos >= nextViewNanos) {
      nextViewNanos = nowNanos + settings.leadership().decisionInterval().toNanos();
      view = new View(view.number + 1, Map.copyOf(healthByNodeId));
    }
  }

  private static int toMicros(long nanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toMicros(nanos), 0, Integer.MAX_VALUE);
  }
}
