package io.intervalkv.bench.run;

import io.intervalkv.bench.cluster.ClusterFeature;
import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.store.PeerDriver;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.ConnectString;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster of a run. Error messages name the flags.
 *
 * @param connectString null for a temporary cluster, which the other components describe
 * @param loopCount the event loops of each node; null for the default
 * @param hasTls whether the temporary cluster uses TLS
 */
public record ClusterSelection(
    @Nullable String connectString,
    int nodeCount,
    int shardCount,
    double roundTripMillis,
    CpuList serverCpus,
    @Nullable Integer loopCount,
    boolean hasTls) {
  private static final int MAX_ROUND_TRIP_MILLIS = 200;

  public ClusterSelection {
    ArgumentChecks.checkRange("--round-trip-ms", roundTripMillis, 0, MAX_ROUND_TRIP_MILLIS);
    if (connectString != null) {
      if (PeerDriver.findDriver(connectString).isEmpty()) {
        ConnectString.parse(connectString);
      }
      if (!serverCpus.isInherited() || loopCount != null) {
        throw new IllegalArgumentException(
            "--server-cpus and --loops need a temporary cluster and no --connect");
      }
      if (hasTls) {
        throw new IllegalArgumentException(
            "--tls needs a temporary cluster; with --connect, use --tls-directory");
      }
      if (roundTripMillis > 0) {
        throw new IllegalArgumentException(
            "--round-trip-ms needs a temporary cluster and no --connect");
      }
    }
  }

  /** Returns null for a running cluster. */
  public @Nullable InstrumentedCluster startIfTemporary(Consumer<String> progress) {
    return startIfTemporary(Fault.NONE, List.of(), progress);
  }

  /** Like {@link #startIfTemporary(Consumer)}, with what {@code fault} requires. */
  public @Nullable InstrumentedCluster startIfTemporary(
      Fault fault, List<String> serverFlags, Consumer<String> progress) {
    Set<ClusterFeature> faultFeatures = fault.getRequiredFeatures();
    if (connectString != null) {
      return null;
    }
    if (hasTls && (roundTripMillis > 0 || faultFeatures.contains(ClusterFeature.NETWORK_FAULTS))) {
      throw new IllegalArgumentException(
          "--tls cannot be used with --round-trip-ms or a network fault, whose proxy reads handshakes");
    }
    int maxNodeCount = fault.computeMaxNodeCount(nodeCount);
    LocalClusterSettings settings =
        LocalClusterSettings.createWithFreePorts(maxNodeCount, shardCount)
            .withNodeCounts(maxNodeCount, nodeCount)
            .withExtraServerFlags(serverFlags)
            .withDistinctHosts(fault.needsSeparateMachines())
            .withTls(hasTls);
    if (loopCount != null) {
      settings = settings.withLoopCount(loopCount);
    } else if (!serverCpus.isInherited()) {
      settings = settings.withDedicatedCpus(serverCpus.countCpus());
    }
    progress.accept(
        "Starting a temporary cluster with %d nodes and %d shards"
            .formatted(nodeCount, shardCount));
    if (roundTripMillis == 0) {
      return InstrumentedCluster.startTemporary(settings, faultFeatures, serverCpus);
    }
    Set<ClusterFeature> features = EnumSet.of(ClusterFeature.NETWORK_FAULTS);
    features.addAll(faultFeatures);
    InstrumentedCluster cluster =
        InstrumentedCluster.startTemporary(settings, features, serverCpus);
    cluster.getNetwork().setRoundTrip(Duration.ofNanos(Math.round(roundTripMillis * 1e6)));
    return cluster;
  }

  /** Throws if several machines would each start a temporary cluster. */
  public void checkMachines(MachineSettings machine) {
    if (machine.machineCount() > 1 && connectString == null) {
      throw new IllegalArgumentException("--machine-count needs a running cluster and --connect");
    }
  }

  public String getConnectString(@Nullable LocalCluster temporaryCluster) {
    return temporaryCluster == null
        ? Objects.requireNonNull(connectString)
        : temporaryCluster.getConnectString();
  }
}
