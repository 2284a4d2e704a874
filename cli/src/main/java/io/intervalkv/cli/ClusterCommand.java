package io.intervalkv.cli;

import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterSettings;
import io.intervalkv.protocol.cluster.ServerDefaults;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Start or stop a cluster on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
  @Command(
      name = "start",
      sortOptions = false,
      description = {
        "Start the nodes that do not run, wait until all shards serve, and print the connect"
            + " string. An existing cluster keeps its settings, but can grow."
      })
  static final class Start implements Runnable {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "Directory of the nodes' data, pid files and logs.")
    Path directory;

    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "Node count. A higher count than before adds nodes. Default: 3.")
    @Nullable Integer nodeCount;

    @Option(names = "--shards", paramLabel = "N", description = "Shard count. Default: 12.")
    @Nullable Integer shardCount;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "Port of node 1; the other nodes use the next ports. Default: 7400.")
    @Nullable Integer basePort;

    @Option(
        names = "--loops",
        paramLabel = "N",
        description =
            "Event loops per node. A higher count than before applies from a node's next start. Default: its share of this machine's cores.")
    @Nullable Integer loopCount;

    @Option(
        names = "--tls",
        description =
            "Use mutual TLS, with new certificates in D/tls. The connect string names the administrator's.")
    boolean hasTls;

    @Override
    public void run() {
      LocalClusterSettings settings =
          LocalClusterSettings.loadSettings(directory).orElseGet(this::createSettings);
      if (nodeCount != null) {
        if (nodeCount < settings.nodeCount()) {
          throw new IllegalArgumentException(
              "--nodes is %d, but the cluster in %s has %d; 'intervalkv node remove' removes a node"
                  .formatted(nodeCount, directory, settings.nodeCount()));
        }
        settings = settings.withNodeCounts(nodeCount, settings.initialNodeCount());
      }
      checkUnchanged("--shards", shardCount, settings.shardCount());
      checkUnchanged("--base-port", basePort, settings.basePort());
      if (loopCount != null && loopCount > settings.loopCount()) {
        settings = settings.withLoopCount(loopCount);
      }
      checkUnchanged("--loops", loopCount, settings.loopCount());
      if (hasTls && !settings.hasTls()) {
        throw new IllegalArgumentException(
            "--tls is set, but the cluster in " + directory + " was created without it");
      }
      LocalCluster cluster = LocalCluster.open(directory, settings);
      cluster.start();
      System.out.println(cluster.getConnectString());
    }

    private LocalClusterSettings createSettings() {
      LocalClusterSettings settings =
          LocalClusterSettings.createSettings(
                  Objects.requireNonNullElse(nodeCount, LocalClusterSettings.DEFAULT_NODE_COUNT),
                  Objects.requireNonNullElse(shardCount, ServerDefaults.SHARD_COUNT),
                  Objects.requireNonNullElse(basePort, ServerDefaults.PORT))
              .withTls(hasTls);
      return loopCount == null
          ? settings.withLoopPerLeader(Runtime.getRuntime().availableProcessors())
          : settings.withLoopCount(loopCount);
    }

    private void checkUnchanged(String flag, @Nullable Integer requestedValue, int storedValue) {
      if (requestedValue != null && requestedValue != storedValue) {
        throw new IllegalArgumentException(
            "%s is %d, but the cluster in %s was created with %d"
                .formatted(flag, requestedValue, directory, storedValue));
      }
    }
  }

  @Command(name = "stop", description = "Stop the nodes. Their data stays.")
  static final class Stop implements Runnable {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "D",
        description = "Directory that was given to 'cluster start'.")
    Path directory;

    @Override
    public void run() {
      LocalClusterSettings settings =
          LocalClusterSettings.loadSettings(directory)
              .orElseThrow(() -> new IllegalArgumentException(directory + " holds no cluster"));
      LocalCluster.open(directory, settings).stop();
    }
  }
}
