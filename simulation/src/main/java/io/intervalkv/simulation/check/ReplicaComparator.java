package io.intervalkv.simulation.check;

import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.storage.state.ReplicaChecksum;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks that the replicas of a shard have equal checksums at equal applied indexes. */
public final class ReplicaComparator {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(700);
  private static final Duration FINAL_SAMPLE_INTERVAL = Duration.ofMillis(23);

  private record Sample(long checksum, Set<String> machineNames) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<Integer, NavigableMap<Long, Sample>> samplesByShard = new TreeMap<>();
  private Duration sampleInterval = SAMPLE_INTERVAL;

  public ReplicaComparator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
  }

  /** Compares checksums now and for the rest of the run. */
  public void samplePeriodically() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.computeChecksums(
          (shardId, checksum) -> addSample(node.getMachine().toString(), shardId, checksum));
    }
    scheduler.schedule(sampleInterval.toNanos(), this::samplePeriodically);
  }

  /** Waits until all replicas of each shard have reported one checksum for one recent index. */
  public void waitForConvergence() {
    samplesByShard.clear();
    sampleInterval = FINAL_SAMPLE_INTERVAL;
    samplePeriodically();
    ClusterConfiguration configuration = cluster.getConfiguration();
    cluster.waitUntil(
        "all replicas of each shard to reach one index",
        () ->
            samplesByShard.size() == configuration.shardCount() + 1
                && samplesByShard.values().stream()
                    .allMatch(
                        samples ->
                            samples.values().stream()
                                .anyMatch(
                                    sample ->
                                        sample.machineNames.size()
                                            >= configuration.replicationFactor())));
    sampleInterval = SAMPLE_INTERVAL;
  }

  private void addSample(String machineName, int shardId, ReplicaChecksum checksum) {
    Sample sample =
        samplesByShard
            .computeIfAbsent(shardId, _ -> new TreeMap<>())
            .computeIfAbsent(
                checksum.appliedIndex(), _ -> new Sample(checksum.checksum(), new TreeSet<>()));
    if (sample.checksum != checksum.checksum()) {
      throw new SimulationFailure(
          "the state of shard %d at index %d on %s differs from that on %s"
              .formatted(shardId, checksum.appliedIndex(), machineName, sample.machineNames));
    }
    scheduler.getTrace().addCount("check.equal_checksums", sample.machineNames.isEmpty() ? 0 : 1);
    sample.machineNames.add(machineName);
  }
}
