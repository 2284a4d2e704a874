package io.intervalkv.cli.server;

import io.intervalkv.cli.ExitCode;
import io.intervalkv.cli.monitoring.MonitoringServer;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.NodeRecordFile;
import io.intervalkv.server.formation.ShardMemory;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.server.runtime.OutageMarker;
import io.intervalkv.storage.file.local.LocalDirectory;
import io.intervalkv.transport.tls.TlsDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "server", sortOptions = false, description = "Run one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Properties file whose keys are flag names without '--'. Flags override it.")
  @Nullable Path configFile;

  @Option(
      names = "--check",
      description = "Validate the settings and print them, without opening a port or a directory.")
  boolean isCheckOnly;

  @Mixin ServerOptions flagOptions;

  @Option(
      names = "--parent-pid",
      paramLabel = "PID",
      description = "Stop when this process exits. Temporary clusters use it.")
  @Nullable Long parentPid;

  @Override
  public Integer call() {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "info");
    ServerOptions options = configFile == null ? flagOptions : mergeOptions(configFile);
    NodeAddress listenAddress = NodeAddress.parse(options.listenAddress);
    NodeConfig config = options.createNodeConfig();
    Path dataDirectory = options.getDataDirectory();
    TlsDirectory tls = options.openTlsDirectory();
    checkReplicationFactor(options, config);
    checkShardMemory(config, dataDirectory);
    if (isCheckOnly) {
      printSettings(options, config);
      return ExitCode.SUCCESS;
    }
    if (options.warmupSeconds > 0 && OutageMarker.isPresent(dataDirectory)) {
      LoggerFactory.getLogger(ServerCommand.class)
          .info("Skipping the warm-up, because shards have no majority without this node");
    } else if (options.warmupSeconds > 0) {
      ServerWarmup.runWarmup(
          Duration.ofSeconds(options.warmupSeconds),
          listenAddress.port(),
          tls == null ? null : tls.getPath());
    }
    // The first two pauses under load would otherwise each copy all objects of the startup.
    System.gc();
    NativeMemoryTrimmer.startTrimming(options.createMemoryLimit().limitBytes());
    NodeServer server = NodeServer.start(config, listenAddress, tls, dataDirectory);
    try (MonitoringServer _ =
        options.monitoringOptions.httpOptions.startServer(
            listenAddress.port(),
            address -> MonitoringServer.startServer(address, server, dataDirectory, tls),
            server::close)) {
      return ForegroundService.runService(
          server::close,
          server::awaitTermination,
          parentPid,
          () ->
              LoggerFactory.getLogger(ServerCommand.class).info("Listening on {}", listenAddress));
    }
  }

  /**
   * Refuses early what {@code init} would refuse. A node that has a record or lists no initial
   * nodes starts, because it may belong to a cluster that exists.
   */
  private void checkReplicationFactor(ServerOptions options, NodeConfig config) {
    String error =
        config.cluster() instanceof ClusterSettings settings
            ? settings.findReplicationError()
            : null;
    boolean isNewInitialNode =
        options.initialNodes != null
            && Files.notExists(options.getDataDirectory().resolve(NodeRecordFile.FILE_NAME));
    if (error != null && (isCheckOnly || isNewInitialNode)) {
      throw new IllegalArgumentException(error);
    }
  }

  /** A member of an existing cluster starts in any case: its cluster may have grown. */
  private static void checkShardMemory(NodeConfig config, Path dataDirectory) {
    if (!(config.cluster() instanceof ClusterSettings settings)) {
      return;
    }
    String error =
        ShardMemory.findError(
            settings.shardCount(),
            settings.replicationFactor(),
            settings.initialNodes().size(),
            Runtime.getRuntime().maxMemory());
    if (error != null && !hasCluster(dataDirectory)) {
      throw new IllegalArgumentException(error);
    }
  }

  private static boolean hasCluster(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(NodeRecordFile.FILE_NAME))
        && NodeRecordFile.readIntactRecord(LocalDirectory.openDirectory(dataDirectory))
            .map(record -> record.cluster() != null)
            .orElse(true);
  }

  private static void printSettings(ServerOptions options, NodeConfig config) {
    if (config.cluster() instanceof ClusterSettings settings) {
      options.replicationFactor = settings.replicationFactor();
    }
    for (OptionSpec option : CommandSpec.forAnnotatedObject(options).options()) {
      Object value = option.getValue();
      if (value != null) {
        System.out.println(option.longestName().substring("--".length()) + "=" + value);
      }
    }
  }

  private ServerOptions mergeOptions(Path file) {
    ServerOptions options = new ServerOptions();
    CommandLine parser = new CommandLine(options).setOverwrittenOptionsAllowed(true);
    List<String> flags = new ArrayList<>(ConfigFile.readFlags(file, parser.getCommandSpec()));
    for (OptionSpec flag : command.commandLine().getParseResult().matchedOptions()) {
      if (parser.getCommandSpec().optionsMap().containsKey(flag.longestName())) {
        flags.add(
            flag.longestName()
                + "="
                + (flag.originalStringValues().isEmpty()
                    ? "true"
                    : flag.originalStringValues().getFirst()));
      }
    }
    try {
      parser.parseArgs(flags.toArray(String[]::new));
    } catch (ParameterException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
    return options;
  }
}
