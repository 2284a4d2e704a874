package io.intervalkv.localcluster;

import static io.intervalkv.protocol.ArgumentChecks.checkRange;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The parameters of a local cluster. Only {@code nodeCount} may change after its creation.
 *
 * @param initialNodeCount the nodes that form the cluster; the others join it
 * @param basePort the port of node 1; node {@code i} listens on {@code basePort + i - 1}
 * @param loopCount the event loops of each node
 * @param extraServerFlags for all nodes; not stored
 * @param hasTls whether all connections use mutual TLS, with {@link LocalCertificates}
 * @param hasDistinctHosts whether the nodes count as separate machines, so that their leaders
 *     follow health; not stored, and not for TLS
 */
public record LocalClusterSettings(
    int nodeCount,
    int initialNodeCount,
    int shardCount,
    int basePort,
    int loopCount,
    List<String> extraServerFlags,
    boolean hasTls,
    boolean hasDistinctHosts) {
  public static final int DEFAULT_NODE_COUNT = 3;

  private static final String FILE_NAME = "cluster.properties";
  private static final int MAX_NODE_COUNT = 100;
  private static final int MAX_SHARD_COUNT = 4096;
  private static final int MAX_DEFAULT_LOOP_COUNT = 8;
  private static final int ZONE_COUNT = 3;

  public LocalClusterSettings {
    checkRange("node count", nodeCount, 1, MAX_NODE_COUNT);
    checkRange("initial node count", initialNodeCount, 1, nodeCount);
    checkRange("shard count", shardCount, 1, MAX_SHARD_COUNT);
    checkRange("base port", basePort, 1, 65_536 - nodeCount);
    checkRange("loop count", loopCount, 1, Endpoints.MAX_LOOP_COUNT);
  }

  /** Returns settings whose event loops use about half of this machine's cores. */
  public static LocalClusterSettings createSettings(int nodeCount, int shardCount, int basePort) {
    checkRange("node count", nodeCount, 1, MAX_NODE_COUNT);
    int loopCount = Runtime.getRuntime().availableProcessors() / (2 * nodeCount);
    return new LocalClusterSettings(
        nodeCount,
        nodeCount,
        shardCount,
        basePort,
        Math.clamp(loopCount, 1, MAX_DEFAULT_LOOP_COUNT),
        List.of(),
        /* hasTls= */ false,
        /* hasDistinctHosts= */ false);
  }

  /** Returns default settings with ports that are free now. */
  public static LocalClusterSettings createWithFreePorts(int nodeCount, int shardCount) {
    checkRange("node count", nodeCount, 1, MAX_NODE_COUNT);
    return createSettings(nodeCount, shardCount, LoopbackPorts.findFreeRange(nodeCount));
  }

  /** Returns these settings with one event loop for each CPU that only the nodes use. */
  public LocalClusterSettings withDedicatedCpus(int cpuCount) {
    return withLoopCount(Math.clamp(cpuCount / nodeCount, 1, MAX_DEFAULT_LOOP_COUNT));
  }

  /** Like {@link #withDedicatedCpus}, but with no more loops than a node leads shards. */
  public LocalClusterSettings withLoopPerLeader(int cpuCount) {
    return withDedicatedCpus(Math.min(cpuCount, Math.ceilDiv(shardCount, nodeCount) * nodeCount));
  }

  public LocalClusterSettings withLoopCount(int newLoopCount) {
    return new LocalClusterSettings(
        nodeCount,
        initialNodeCount,
        shardCount,
        basePort,
        newLoopCount,
        extraServerFlags,
        hasTls,
        hasDistinctHosts);
  }

  public LocalClusterSettings withTls(boolean newHasTls) {
    return new LocalClusterSettings(
        nodeCount,
        initialNodeCount,
        shardCount,
        basePort,
        loopCount,
        extraServerFlags,
        newHasTls,
        hasDistinctHosts);
  }

  public LocalClusterSettings withDistinctHosts(boolean newHasDistinctHosts) {
    return new LocalClusterSettings(
        nodeCount,
        initialNodeCount,
        shardCount,
        basePort,
        loopCount,
        extraServerFlags,
        hasTls,
        newHasDistinctHosts);
  }

  public LocalClusterSettings withNodeCounts(int newNodeCount, int newInitialNodeCount) {
    return new LocalClusterSettings(
        newNodeCount,
        newInitialNodeCount,
        shardCount,
        basePort,
        loopCount,
        extraServerFlags,
        hasTls,
        hasDistinctHosts);
  }

  public LocalClusterSettings withExtraServerFlags(List<String> flags) {
    return new LocalClusterSettings(
        nodeCount,
        initialNodeCount,
        shardCount,
        basePort,
        loopCount,
        List.copyOf(flags),
        hasTls,
        hasDistinctHosts);
  }

  /** Returns the settings of the cluster in {@code directory}, or empty if there is none. */
  public static Optional<LocalClusterSettings> loadSettings(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (Reader reader = Files.newBufferedReader(file)) {
      Properties properties = new Properties();
      properties.load(reader);
      return Optional.of(
          new LocalClusterSettings(
              Integer.parseInt(properties.getProperty("nodes")),
              Integer.parseInt(properties.getProperty("initial-nodes")),
              Integer.parseInt(properties.getProperty("shards")),
              Integer.parseInt(properties.getProperty("base-port")),
              Integer.parseInt(properties.getProperty("loops")),
              List.of(),
              Boolean.parseBoolean(properties.getProperty("tls")),
              /* hasDistinctHosts= */ false));
    } catch (IOException | IllegalArgumentException exception) {
      throw new LocalClusterException("cannot read " + file + ": " + exception, exception);
    }
  }

  void storeSettings(Path directory) throws IOException {
    Path partialFile = directory.resolve(FILE_NAME + ".partial");
    String text =
        "nodes=%d\ninitial-nodes=%d\nshards=%d\nbase-port=%d\nloops=%d\ntls=%b\n"
            .formatted(nodeCount, initialNodeCount, shardCount, basePort, loopCount, hasTls);
    Files.writeString(
        partialFile,
        text,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(partialFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the address of the node with this number, which starts at 1. */
  NodeAddress getAddress(int nodeNumber) {
    // Nodes compare hosts as text. An IPv4-mapped address needs no name service, and no IPv6.
    String host = hasDistinctHosts ? "::ffff:127.0.0." + nodeNumber : LoopbackPorts.HOST;
    return new NodeAddress(host, basePort + nodeNumber - 1);
  }

  private String formatAddresses(IntStream nodeNumbers) {
    return nodeNumbers
        .mapToObj(nodeNumber -> getAddress(nodeNumber).toString())
        .collect(Collectors.joining(","));
  }

  /**
   * Returns the flags of the {@code server} command, except {@code --listen} and those that name
   * files or processes.
   */
  List<String> createServerFlags(int nodeNumber) {
    List<String> flags = new ArrayList<>(extraServerFlags);
    flags.add("--advertise=" + getAddress(nodeNumber));
    flags.add("--zone=zone" + ((nodeNumber - 1) % ZONE_COUNT + 1));
    flags.add("--loops=" + loopCount);
    if (nodeNumber <= initialNodeCount) {
      flags.add("--initial-nodes=" + formatAddresses(IntStream.rangeClosed(1, initialNodeCount)));
      flags.add("--shards=" + shardCount);
    } else {
      flags.add(
          "--join="
              + formatAddresses(
                  IntStream.rangeClosed(1, nodeCount).filter(number -> number != nodeNumber)));
    }
    // The nodes share the cores, so their warm-ups would delay the start several times over.
    if (flags.stream().noneMatch(flag -> flag.startsWith("--warmup-seconds="))) {
      flags.add("--warmup-seconds=0");
    }
    return flags;
  }

  /** Divides a third of this machine's memory among the heaps of the nodes. */
  public long getHeapMebibytes() {
    return Math.clamp(HeapOptions.getMachineMebibytes() / (3L * nodeCount), 512, 8192);
  }

  /**
   * Returns what a node maps at startup: 1 GiB per loop, and together at most a twelfth of the
   * machine.
   */
  public long computeInitialHeapMebibytes(long machineMebibytes) {
    return Math.min(machineMebibytes / (12L * nodeCount), 1024L * loopCount);
  }

  /** The cores of its own loops are the only ones that are certainly idle during a node's pause. */
  public int getCollectorThreadCount() {
    return Math.max(2, loopCount);
  }
}
