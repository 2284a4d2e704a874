package io.intervalkv.bench.measurement;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.client.status.ReplicaDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the servers by polling their status, on a session of its own. Thread-safe. */
public final class ClusterMonitor implements StoreMonitor {
  /** Below the poll interval, so that a paused node does not delay the next sample. */
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(800);

  private static final long POLL_INTERVAL_MILLIS = 1000;

  /** How long a replica keeps reporting a vote in {@link ReplicaDetails#maxUndecidedMillis}. */
  private static final long UNDECIDED_WINDOW_MILLIS = 5000;

  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(100);

  private final Database database;
  private final CounterAccumulator counters = new CounterAccumulator();
  private long maxUndecidedMillis;
  private long maxCollectorPauseMillis;
  private final List<Long> electionCountBySecond = new ArrayList<>();
  private final List<Integer> leadingNodeCountBySecond = new ArrayList<>();
  private final AtomicLong nextSampleNumber = new AtomicLong();
  private long lastSampleNumber;

  public ClusterMonitor(String connectString) {
    database =
        Database.connect(connectString, DatabaseOptions.DEFAULT.withStatusTimeout(STATUS_TIMEOUT));
  }

  @Override
  public int getNodeCount() {
    return database.getClusterMap().getNodes().size();
  }

  @Override
  public void measureServers(Timeline timeline) throws InterruptedException {
    long startMillis = timeline.getMeasurementStartMillis();
    // The first status requests deoptimize the request path of the nodes.
    for (long pollMillis = timeline.startMillis();
        pollMillis < startMillis;
        pollMillis += POLL_INTERVAL_MILLIS) {
      Timeline.sleepUntil(pollMillis);
      if (System.currentTimeMillis() + STATUS_TIMEOUT.toMillis() < startMillis) {
        countLeaders(database.getClusterStatus());
      }
    }
    long previousElectionCount = 0;
    for (long sampleMillis = startMillis;
        sampleMillis <= timeline.getEndMillis();
        sampleMillis += POLL_INTERVAL_MILLIS) {
      Timeline.sleepUntil(sampleMillis);
      ClusterStatus status = sampleCounters();
      synchronized (this) {
        long electionCount = counters.getTotal(CounterNames.ELECTIONS_WON);
        if (sampleMillis > startMillis) {
          electionCountBySecond.add(electionCount - previousElectionCount);
          leadingNodeCountBySecond.add(
              (int) countLeaders(status).values().stream().filter(count -> count > 0).count());
        }
        previousElectionCount = electionCount;
      }
      // Earlier samples would report pauses and votes of the load and the warm-up.
      if (sampleMillis >= startMillis + CounterNames.COLLECTOR_PAUSE_WINDOW_MILLIS) {
        recordCollectorPauses(status);
      }
      if (sampleMillis >= startMillis + UNDECIDED_WINDOW_MILLIS) {
        recordUndecidedTime(status);
      }
    }
  }

  /**
   * Returns how many data shards each reachable node leads. It also samples the counters, which a
   * node that is killed next would lose.
   */
  public Map<NodeAddress, Integer> countLeaders() {
    return countLeaders(sampleCounters());
  }

  private static Map<NodeAddress, Integer> countLeaders(ClusterStatus status) {
    Map<NodeAddress, Integer> leaderCounts = new LinkedHashMap<>();
    status.nodes().forEach(report -> leaderCounts.put(report.node().address(), 0));
    for (ShardHealth shard : status.getShardHealth()) {
      if (shard.shardId() != ClusterMap.METADATA_SHARD_ID && shard.leaderNodeId().isPresent()) {
        NodeInfo leader = status.map().getNode(shard.leaderNodeId().getAsInt());
        leaderCounts.merge(leader.address(), 1, Integer::sum);
      }
    }
    return leaderCounts;
  }

  /**
   * Waits until every data shard has a leader that has decided all votes from before this call.
   * Other applications may add votes meanwhile.
   *
   * @return the ids of the shards for which that did not happen within {@code timeout}
   */
  public Set<Integer> waitForDecisions(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    Set<Integer> pendingShardIds = new TreeSet<>();
    database.getClusterMap().getDataShards().forEach(shard -> pendingShardIds.add(shard.shardId()));
    while (true) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      ClusterStatus status = database.getClusterStatus();
      recordUndecidedTime(status);
      for (ReplicaDetails leader : findLeaders(status)) {
        if (leader.undecidedCount() == 0 || leader.maxUndecidedMillis() < elapsedMillis) {
          pendingShardIds.remove(leader.shardId());
        }
      }
      if (pendingShardIds.isEmpty() || elapsedMillis > timeout.toMillis()) {
        return pendingShardIds;
      }
      Thread.sleep(RECOVERY_POLL_INTERVAL);
    }
  }

  @Override
  public synchronized ServerMeasurements getMeasurements() {
    return new ServerMeasurements(
        counters.getTotal(CounterNames.CPU_MICROS),
        counters.getTotal(CounterNames.ALLOCATED_BYTES),
        maxCollectorPauseMillis,
        counters.getTotal(CounterNames.PACKETS_SENT),
        counters.getTotal(CounterNames.LOG_SYNCS),
        counters.getTotal(CounterNames.ELECTIONS_WON),
        maxUndecidedMillis,
        List.copyOf(electionCountBySecond),
        List.copyOf(leadingNodeCountBySecond));
  }

  @Override
  public void close() {
    database.close();
  }

  /** Holds no lock during the call, which a paused node prolongs to {@link #STATUS_TIMEOUT}. */
  private ClusterStatus sampleCounters() {
    long sampleNumber = nextSampleNumber.incrementAndGet();
    ClusterStatus status = database.getClusterStatus();
    addSample(sampleNumber, status);
    return status;
  }

  private synchronized void addSample(long sampleNumber, ClusterStatus status) {
    // A sample that arrives out of order would look like a restart.
    if (sampleNumber < lastSampleNumber) {
      return;
    }
    lastSampleNumber = sampleNumber;
    for (NodeReport report : status.nodes()) {
      NodeDetails node = report.status();
      if (node != null) {
        counters.addSample(node.nodeId(), node.counters());
      }
    }
  }

  private synchronized void recordCollectorPauses(ClusterStatus status) {
    for (NodeReport report : status.nodes()) {
      NodeDetails node = report.status();
      if (node != null) {
        maxCollectorPauseMillis =
            Math.max(
                maxCollectorPauseMillis,
                node.counters().getOrDefault(CounterNames.MAX_COLLECTOR_PAUSE_MILLIS, 0L));
      }
    }
  }

  private synchronized void recordUndecidedTime(ClusterStatus status) {
    for (ReplicaDetails leader : findLeaders(status)) {
      maxUndecidedMillis = Math.max(maxUndecidedMillis, leader.maxUndecidedMillis());
    }
  }

  /** Omits a resumed or isolated node that has not learned of its successor yet. */
  private static List<ReplicaDetails> findLeaders(ClusterStatus status) {
    List<ReplicaDetails> leaders = new ArrayList<>();
    for (NodeReport report : status.nodes()) {
      NodeDetails node = report.status();
      if (node != null) {
        leaders.addAll(node.replicas());
      }
    }
    Map<Integer, Long> maxTerms = new HashMap<>();
    leaders.forEach(replica -> maxTerms.merge(replica.shardId(), replica.term(), Math::max));
    leaders.removeIf(
        replica ->
            replica.role() != ReplicaDetails.Role.LEADER
                || replica.term() < maxTerms.getOrDefault(replica.shardId(), 0L));
    return leaders;
  }
}
