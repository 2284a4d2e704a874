package io.intervalkv.cli.server;

import io.intervalkv.cli.ConnectOptions;
import io.intervalkv.cli.TlsOptions;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.ServerDefaults;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.node.MemoryLimit;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.LoopCounts;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The settings of one node. Each flag is also a key of the configuration file. */
final class ServerOptions {

  private static final int MAX_WARMUP_SECONDS = 60;

  @Option(
      names = "--data-directory",
      paramLabel = "D",
      description = "Directory of this node's data; created if absent. Required.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address to listen on. Default: ${DEFAULT-VALUE}.")
  String listenAddress = ConnectOptions.DEFAULT_ADDRESS;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Address at which clients and nodes reach this node. Default: --listen.")
  @Nullable String advertisedAddress;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Failure zone of this node. Default: ${DEFAULT-VALUE}.")
  String zone = "default";

  @Option(
      names = "--avoid-leadership",
      description =
          "Prefer other nodes as shard leaders, for a remote or weak zone. Fixed at the first start.")
  boolean avoidsLeadership;

  @Option(
      names = "--initial-nodes",
      paramLabel = "ADDRESSES",
      description =
          "Advertised addresses of the nodes from which 'init' forms the cluster, separated by commas. Default: this node.")
  @Nullable String initialNodes;

  @Option(
      names = "--join",
      paramLabel = "ADDRESSES",
      description =
          "Join the running cluster of these nodes, instead of forming one with --initial-nodes. --shards and --replicas are then ignored.")
  @Nullable String joinAddresses;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description =
          "The id that 'init' has printed. The node then belongs to no other cluster, and refuses 'init'.")
  @Nullable String clusterId;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shard count. Default: ${DEFAULT-VALUE}.")
  int shardCount = ServerDefaults.SHARD_COUNT;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Replicas per shard. Default: 3, or the count of initial nodes if that is lower.")
  @Nullable Integer replicationFactor;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description =
          "Event loop count, which a restart can raise but not lower. Default: one per 2 cores, at most 16.")
  int loopCount = NodeConfig.AUTOMATIC_LOOP_COUNT;

  @Option(
      names = "--memory-mib",
      paramLabel = "MIB",
      description =
          "Bound on the resident memory of the process, at least 1024. Default: half of the machine or the container, at most 4096 per core.")
  @Nullable Integer memoryMebibytes;

  @Option(names = "--restart-quorum", hidden = true)
  @Nullable String removedRestartQuorum;

  @Option(
      names = "--rebuild-delay",
      paramLabel = "SECONDS",
      description =
          "How long another node must be unreachable before its replicas are rebuilt elsewhere. The lowest value of any node applies. Default: ${DEFAULT-VALUE}.")
  int rebuildDelaySeconds = (int) MembershipSettings.DEFAULT.rebuildDelay().toSeconds();

  @Option(
      names = "--idempotency-retention",
      paramLabel = "SECONDS",
      description =
          "How long the result of an idempotency key is kept, at least 600. Each node applies its value to the shards that it leads. Default: ${DEFAULT-VALUE}.")
  int idempotencyRetentionSeconds = (int) ShardSettings.DEFAULT_IDEMPOTENCY_RETENTION.toSeconds();

  @Option(
      names = "--snapshot-mib-per-second",
      paramLabel = "MIB",
      description =
          "Highest rate of each repair, move or catch-up of a replica. Default: ${DEFAULT-VALUE}.")
  int snapshotMebibytesPerSecond =
      (int) (MembershipSettings.DEFAULT.snapshotBytesPerSecond() >> 20);

  /** Has no effect, since nodes measure their uncertainty. Existing configurations still start. */
  @Option(names = "--max-clock-skew-micros", hidden = true)
  long maxClockSkewMicros;

  @Mixin MonitoringOptions monitoringOptions = new MonitoringOptions();

  @Mixin TlsOptions tlsOptions = new TlsOptions();

  @Option(
      names = "--insecure",
      description = "Allow listening beyond loopback without TLS, and so without authentication.")
  boolean isInsecure;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description =
          "Seconds of load on a temporary in-process cluster before the node starts, so that its first leaderships run compiled code. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = ServerDefaults.WARMUP_SECONDS;

  /** Returns null for plaintext connections, if {@code --listen} allows them. */
  @Nullable TlsDirectory openTlsDirectory() {
    TlsDirectory tls = tlsOptions.openDirectory();
    if (tls != null) {
      tls.requireRole(AccessRole.NODE, "a server");
    }
    ListenerPolicy.checkAddress(
        "--listen", NodeAddress.parse(listenAddress), tls != null, isInsecure);
    monitoringOptions.httpOptions.checkAddress(tls != null, isInsecure);
    return tls;
  }

  Path getDataDirectory() {
    if (dataDirectory == null || dataDirectory.toString().isEmpty()) {
      throw new IllegalArgumentException("server needs --data-directory");
    }
    return dataDirectory;
  }

  private MembershipSettings createMembershipSettings() {
    ArgumentChecks.checkMinimum("--rebuild-delay", rebuildDelaySeconds, 1);
    ArgumentChecks.checkMinimum("--snapshot-mib-per-second", snapshotMebibytesPerSecond, 1);
    return MembershipSettings.DEFAULT
        .withRebuildDelay(Duration.ofSeconds(rebuildDelaySeconds))
        .withSnapshotRate((long) snapshotMebibytesPerSecond << 20);
  }

  private ShardSettings createShardSettings() {
    ArgumentChecks.checkMinimum(
        "--idempotency-retention",
        idempotencyRetentionSeconds,
        Limits.MIN_IDEMPOTENCY_RETENTION_SECONDS);
    return ShardSettings.DEFAULT.withIdempotencyRetention(
        Duration.ofSeconds(idempotencyRetentionSeconds));
  }

  private ClusterSource createClusterSource(NodeAddress address) {
    if (joinAddresses == null) {
      List<NodeAddress> nodes =
          initialNodes == null ? List.of(address) : NodeAddress.parseList(initialNodes);
      return replicationFactor == null
          ? new ClusterSettings(nodes, shardCount)
          : new ClusterSettings(nodes, shardCount, replicationFactor);
    }
    if (initialNodes != null) {
      throw new IllegalArgumentException("--join and --initial-nodes exclude each other");
    }
    return new ClusterSource.Join(
        NodeAddress.parseList(joinAddresses), Runtime.getRuntime().maxMemory());
  }

  NodeConfig createNodeConfig() {
    if (removedRestartQuorum != null) {
      throw new IllegalArgumentException(
          "remove the setting restart-quorum: a shard now always waits for an unreachable member after a restart, until 'intervalkv node confirm-disk'");
    }
    ArgumentChecks.checkRange("--warmup-seconds", warmupSeconds, 0, MAX_WARMUP_SECONDS);
    NodeAddress address =
        NodeAddress.parse(Objects.requireNonNullElse(advertisedAddress, listenAddress));
    if (address.host().matches("[0.:]+")) {
      throw new IllegalArgumentException(
          "other machines cannot connect to the wildcard address " + address + "; set --advertise");
    }

    NodeConfig config =
        new NodeConfig(
            address,
            zone,
            createClusterSource(address),
            loopCount,
            NodeConfig.MIN_MEMORY_BUDGET_BYTES,
            NodeTuning.DEFAULT
                .withMembership(createMembershipSettings())
                .withShard(createShardSettings())
                .withSlowThreshold(monitoringOptions.getSlowThreshold()));
    return config
        .withMemoryLimit(
            createMemoryLimit(),
            loopCount == NodeConfig.AUTOMATIC_LOOP_COUNT
                ? LoopCounts.computeProcessLoopCount()
                : loopCount)
        .withAvoidsLeadership(avoidsLeadership)
        .withClusterId(clusterId == null ? 0 : ConnectString.parseClusterId(clusterId));
  }

  MemoryLimit createMemoryLimit() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return memoryMebibytes == null
        ? MemoryLimit.createForHeap(heapBytes)
        : new MemoryLimit(memoryMebibytes.longValue() << 20, heapBytes);
  }
}
