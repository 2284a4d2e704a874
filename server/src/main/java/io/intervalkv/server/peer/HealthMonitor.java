package io.intervalkv.server.peer;

import io.intervalkv.protocol.cluster.Endpoints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Computes the {@link NodeHealth} of one node from the samples of its loops, and collects that of
 * its peers. All loops decide on the same {@link View}, so their shards move together. Thread-safe.
 */
public final class HealthMonitor {
  /**
   * The health of this node and of its peers, by node id.
   *
   * @param ownDelayMicros see {@link OwnDelayEstimator}
   */
  public record View(long number, Map<Integer, NodeHealth> healthByNodeId, long ownDelayMicros) {}

  /** See {@link LoopSampler}. */
  record LoopSample(long storageNanos, long roundTripNanos, LoopLoad.Sample load) {}

  private final FailureDetectionSettings.Leadership settings;
  private final SchedulingSampler scheduling;
  private final SaturationTracker saturation;
  private final Map<Integer, LoopSample> samplesByEndpoint = new TreeMap<>();
  private final Map<Integer, NodeHealth> healthByNodeId = new HashMap<>();
  private final OwnDelayEstimator ownDelay = new OwnDelayEstimator();
  private long nextViewNanos = Long.MIN_VALUE;
  private volatile NodeHealth localHealth = NodeHealth.UNKNOWN;
  private volatile View view = new View(0, Map.of(), 0);

  public HealthMonitor(FailureDetectionSettings settings, SchedulingProbe probe) {
    this.settings = settings.leadership();
    this.scheduling = new SchedulingSampler(probe, settings.tickInterval());
    this.saturation = new SaturationTracker(settings);
  }

  public NodeHealth getLocalHealth() {
    return localHealth;
  }

  public View getView() {
    return view;
  }

  /** Reports that a shard leaves this node because another one is healthier. */
  public synchronized void recordHealthTransfer(long nowNanos) {
    // A machine with cores for several loops has a small own delay, which NodeHealth discounts.
    if (samplesByEndpoint.size() == 1) {
      ownDelay.recordTransfer(localHealth.getDelayMicros(), nowNanos);
    }
  }

  SchedulingSampler getSchedulingSampler() {
    return scheduling;
  }

  /** Publishes a view once per decision interval, and at once when the node becomes saturated. */
  synchronized void recordLoop(
      int endpoint, LoopSample newSample, List<Peer> peers, long nowNanos) {
    samplesByEndpoint.put(endpoint, newSample);
    boolean wasSaturated = localHealth.isSaturated();
    localHealth = computeLocalHealth(newSample, nowNanos);
    ownDelay.recordDelay(localHealth.getDelayMicros(), nowNanos);
    healthByNodeId.put(Endpoints.getNodeId(endpoint), localHealth);
    for (Peer peer : peers) {
      int nodeId = Endpoints.getNodeId(peer.getEndpoint());
      if (peer.isResponsive() && nodeId != Endpoints.getNodeId(endpoint)) {
        healthByNodeId.put(nodeId, peer.getNodeHealth());
      }
    }
    if (nowNanos >= nextViewNanos || (localHealth.isSaturated() && !wasSaturated)) {
      nextViewNanos = settings.computeNextDecisionNanos(nowNanos);
      view =
          new View(
              view.number + 1, Map.copyOf(healthByNodeId), ownDelay.getEstimateMicros(nowNanos));
    }
  }

  private NodeHealth computeLocalHealth(LoopSample newSample, long nowNanos) {
    long storageNanos = 0;
    long roundTripNanos = 0;
    double utilization = 0;
    int leaderCount = 0;
    int replicaCount = 0;
    long servedRequestCount = 0;
    for (LoopSample sample : samplesByEndpoint.values()) {
      storageNanos = Math.max(storageNanos, sample.storageNanos);
      roundTripNanos = Math.max(roundTripNanos, sample.roundTripNanos);
      utilization = Math.max(utilization, sample.load.utilization());
      leaderCount += sample.load.leaderCount();
      replicaCount += sample.load.replicaCount();
      servedRequestCount += sample.load.servedRequestCount();
    }
    int leaderPercent = Math.ceilDiv(100 * leaderCount, Math.max(1, replicaCount));
    saturation.recordLoad(newSample.load, leaderPercent, nowNanos);
    return new NodeHealth(
        toMicros(scheduling.getRecentMeanNanos()),
        toMicros(scheduling.getLongTermMeanNanos()),
        scheduling.getWakeupCost().getCostNanos(leaderCount > 0),
        toMicros(storageNanos),
        toMicros(roundTripNanos),
        (int) Math.round(100 * utilization),
        leaderPercent,
        saturation.isSaturated(nowNanos),
        servedRequestCount >= settings.warmupRequestCount());
  }

  private static int toMicros(long nanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toMicros(nanos), 0, Integer.MAX_VALUE);
  }
}
