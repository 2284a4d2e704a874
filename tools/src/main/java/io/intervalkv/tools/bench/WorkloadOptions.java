package io.intervalkv.tools.bench;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.cli.TlsOptions;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.cluster.ServerDefaults;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that all workloads share. */
final class WorkloadOptions {
  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT,...",
      description = "Use this running cluster. Default: start a temporary one.")
  @Nullable String connectString;

  @Mixin TlsOptions tlsOptions;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes of the temporary cluster. Default: 3.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards of the temporary cluster. Default: 12.")
  @Nullable Integer shardCount;

  @Option(names = "--tls", description = "Use mutual TLS in the temporary cluster.")
  boolean hasTls;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Pin the nodes of the temporary cluster to these CPUs, such as 0-15.")
  String serverCpus = CpuList.INHERITED.text();

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loops of each node of the temporary cluster. Default: from the CPUs.")
  @Nullable Integer loopCount;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "X",
      description = "Add this round trip to all links of the temporary cluster, through a proxy.")
  double roundTripMillis;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Length of the measured period. Default: ${DEFAULT-VALUE}.")
  int seconds = 30;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "Load before the measured period. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 6;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean isJson;

  ClusterSelection selectCluster() {
    if (connectString != null && (nodeCount != null || shardCount != null)) {
      throw new IllegalArgumentException(
          "--nodes and --shards describe a temporary cluster, and cannot be used with --connect");
    }
    return new ClusterSelection(
        tlsOptions.applyIfConnecting(connectString),
        Objects.requireNonNullElse(nodeCount, LocalClusterSettings.DEFAULT_NODE_COUNT),
        Objects.requireNonNullElse(shardCount, ServerDefaults.SHARD_COUNT),
        roundTripMillis,
        new CpuList(serverCpus),
        loopCount,
        hasTls);
  }
}
