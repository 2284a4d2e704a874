package io.intervalkv.bench.cluster;

import io.intervalkv.bench.network.ClusterProxy;
import io.intervalkv.bench.network.NetworkConditions;
import io.intervalkv.localcluster.HeapOptions;
import io.intervalkv.localcluster.JavaCommand;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A temporary cluster with CPU pinning, and with injection of network and disk faults. */
public final class InstrumentedCluster extends LocalCluster {
  private final LocalClusterSettings settings;
  private final Set<ClusterFeature> features;
  private final CpuList cpus;
  private final @Nullable ClusterProxy proxy;

  private InstrumentedCluster(
      LocalClusterSettings settings, Set<ClusterFeature> features, CpuList cpus) {
    super(settings);
    this.settings = settings;
    this.features = features;
    this.cpus = cpus;
    this.proxy =
        features.contains(ClusterFeature.NETWORK_FAULTS)
            ? new ClusterProxy(settings.nodeCount())
            : null;
  }

  /** Like {@link LocalCluster#startTemporary(LocalClusterSettings)}, with {@code features}. */
  public static InstrumentedCluster startTemporary(
      LocalClusterSettings settings, Set<ClusterFeature> features) {
    return startTemporary(settings, features, CpuList.INHERITED);
  }

  /** Like {@link #startTemporary(LocalClusterSettings, Set)}, with all nodes on {@code cpus}. */
  public static InstrumentedCluster startTemporary(
      LocalClusterSettings settings, Set<ClusterFeature> features, CpuList cpus) {
    InstrumentedCluster cluster = new InstrumentedCluster(settings, features, cpus);
    try {
      cluster.startProxy();
    } catch (IOException | RuntimeException exception) {
      cluster.close();
      throw new LocalClusterException(
          "cannot start the proxy: " + exception.getMessage(), exception);
    }
    cluster.startInitialNodes();
    return cluster;
  }

  private void startProxy() throws IOException {
    if (proxy == null) {
      return;
    }
    int basePort;
    do {
      basePort = LoopbackPorts.findFreeRange(settings.nodeCount());
    } while (Math.abs(basePort - settings.basePort()) < settings.nodeCount());
    for (NodeProcess node : getNodes()) {
      node.setListenAddress(
          new NodeAddress(node.getAddress().host(), basePort + node.getNumber() - 1));
      proxy.addNode(node.getNumber(), node.getAddress(), node.getListenAddress());
    }
  }

  @Override
  protected ProcessBuilder createNodeCommand(NodeProcess node, List<String> arguments) {
    ProcessBuilder builder =
        JavaCommand.createProcessBuilder(
            (cpus.isInherited()
                    ? HeapOptions.createGrowing(settings.getHeapMebibytes())
                    : HeapOptions.createPretouched(settings.getHeapMebibytes()))
                .withCollectorThreads(settings.getCollectorThreadCount()),
            JavaCommand.CLI_MAIN_CLASS,
            arguments);
    if (features.contains(ClusterFeature.FOLLOWER_NODE)
        && node.getNumber() == settings.nodeCount()) {
      builder.command().add("--avoid-leadership");
    }
    if (features.contains(ClusterFeature.DISK_FAULTS)) {
      Path jarFile = node.getDirectory().resolve("slow-disk-agent.jar");
      try {
        builder.command().add(1, SlowDiskAgent.createJvmOption(jarFile, getSyncDelayFile(node)));
      } catch (IOException exception) {
        throw new LocalClusterException("cannot write " + jarFile + ": " + exception, exception);
      }
    }
    return cpus.pinProcess(builder);
  }

  /**
   * Returns the links between the nodes and clients. Requires {@link
   * ClusterFeature#NETWORK_FAULTS}.
   */
  public NetworkConditions getNetwork() {
    return getProxy().getConditions();
  }

  /**
   * Sends new connections to the advertised address of {@code node} to that process, like a change
   * of DNS. Requires {@link ClusterFeature#NETWORK_FAULTS}.
   */
  public void routeConnectionsTo(NodeProcess node) {
    getProxy().routeNode(node.getNumber(), node.getListenAddress());
  }

  private ClusterProxy getProxy() {
    if (proxy == null) {
      throw new IllegalStateException("the cluster was started without NETWORK_FAULTS");
    }
    return proxy;
  }

  /**
   * Adds {@code delay} to each sync of {@code node} that begins from now on. Requires {@link
   * ClusterFeature#DISK_FAULTS}.
   */
  public void setSyncDelay(NodeProcess node, Duration delay) {
    if (!features.contains(ClusterFeature.DISK_FAULTS)) {
      throw new IllegalStateException("the cluster was started without DISK_FAULTS");
    }
    Path file = getSyncDelayFile(node);
    try {
      Path partialFile = Files.createTempFile(node.getDirectory(), "sync-delay", ".partial");
      Files.writeString(partialFile, Long.toString(delay.toMillis()));
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new LocalClusterException("cannot write " + file + ": " + exception, exception);
    }
  }

  private static Path getSyncDelayFile(NodeProcess node) {
    return node.getDirectory().resolve("sync-delay-millis");
  }

  @Override
  public void close() {
    try (proxy) {
      super.close();
    }
  }
}
