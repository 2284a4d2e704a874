package io.intervalkv.peers;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.cli.Main;
import io.intervalkv.peers.cluster.PeerProcesses;
import io.intervalkv.peers.cluster.PeerSettings;
import io.intervalkv.tools.bench.BenchCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Unmatched;

/** Starts a peer, and runs {@code intervalkv bench reservation} on it. */
@Command(
    name = "intervalkv peer-bench",
    sortOptions = false,
    description =
        "Start three replicas of another database, run the reservation workload, verify the data"
            + " and clean up. Other flags are those of 'intervalkv bench reservation'.")
public final class PeerBenchCommand implements Callable<Integer> {
  private static final Set<String> UNSUPPORTED_FLAGS =
      Set.of(
          "--fault", "--counters", "--check-history", "--connect", "--no-hints", "--machine-count");

  @Parameters(index = "0", paramLabel = "SYSTEM", description = "postgresql or foundationdb.")
  PeerSystem system;

  @Option(
      names = "--binaries",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Has postgres, initdb and pg_basebackup, or fdbserver, fdbcli and libfdb_c.so.")
  Path binaryDirectory;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "Pin the servers to these CPUs, such as 0-15.")
  String serverCpus = CpuList.INHERITED.text();

  @Option(
      names = "--client-processes",
      paramLabel = "N",
      description = "Load-generating JVMs. Default: ${DEFAULT-VALUE}.")
  int clientProcessCount = 8;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Change a setting of the peer. See docs/peers.md.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this help.")
  boolean isHelpRequested;

  @Unmatched List<String> benchArguments = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  static int runCommand(String... arguments) {
    return Main.runCommand(
        new CommandLine(new PeerBenchCommand()).setCaseInsensitiveEnumValuesAllowed(true),
        arguments);
  }

  @Override
  public Integer call() throws IOException {
    for (String argument : benchArguments) {
      if (UNSUPPORTED_FLAGS.contains(argument.split("=", 2)[0])) {
        throw new IllegalArgumentException(argument + " cannot be used with a peer");
      }
    }
    PeerSettings settings =
        new PeerSettings(binaryDirectory, new CpuList(serverCpus), clientProcessCount, overrides);
    try (PeerProcesses processes = system.createProcesses(settings)) {
      System.err.printf(
          "Starting %s in %s%n", system.name().toLowerCase(Locale.ROOT), processes.getDirectory());
      List<String> arguments = new ArrayList<>(List.of("bench", "reservation"));
      arguments.add("--connect=" + system.startCluster(settings, processes));
      arguments.add("--client-processes=" + clientProcessCount);
      // The check needs the version of each value that was read, which the peers do not return.
      arguments.add("--no-check-history");
      arguments.addAll(benchArguments);
      return Main.runCommand(List.of(BenchCommand.class), arguments.toArray(String[]::new));
    }
  }
}
