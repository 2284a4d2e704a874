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
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A temporary cluster with CPU pinning, and with injection of network and disk faults. */
public final class InstrumentedCluster extends LocalCluster {
  /** How far the wall clock of each node is behind that of the previous one, if they differ. */
  private static final long CLOCK_LAG_STEP_MICROS = 20_000;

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
      addAgent(builder, node, SlowDiskAgent.class, getSyncDelayFile(node).toString());
    }
    if (features.contains(ClusterFeature.CLOCK_SKEW)) {
      long lagMicros = CLOCK_LAG_STEP_MICROS * (node.getNumber() - 1);
      addAgent(builder, node, ClockSkewAgent.class, Long.toString(lagMicros));
    }
    return cpus.pinProcess(builder);
  }

  /** Writes a jar with the agent's classes, because a node's class path has only the product. */
  private static void addAgent(
      ProcessBuilder builder, NodeProcess node, Class<?> agentClass, String argument) {
    Path jarFile = node.getDirectory().resolve(agentClass.getSimpleName() + ".jar");
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", agentClass.getName());
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jarFile), manifest)) {
      for (Class<?> type : agentClass.getNestMembers()) {
        String entryName = type.getName().replace('.', '/') + ".class";
        output.putNextEntry(new JarEntry(entryName));
        try (InputStream input = type.getResourceAsStream("/" + entryName)) {
          Objects.requireNonNull(input, entryName).transferTo(output);
        }
      }
    } catch (IOException exception) {
      throw new LocalClusterException("cannot write " + jarFile + ": " + exception, exception);
    }
    builder.command().add(1, "-javaagent:" + jarFile + "=" + argument);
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
