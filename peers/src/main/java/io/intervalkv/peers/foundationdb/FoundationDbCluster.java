package io.intervalkv.peers.foundationdb;

import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.peers.cluster.PeerProcesses;
import io.intervalkv.peers.cluster.PeerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts one process for each role, in three zones, with {@code triple} redundancy. */
public final class FoundationDbCluster {
  private static final int ZONE_COUNT = 3;

  /** Release builds use jemalloc. Returning free pages to the kernel would split huge pages. */
  private static final Map<String, String> ENVIRONMENT =
      Map.of("MALLOC_CONF", "thp:always,metadata_thp:always,dirty_decay_ms:-1");

  private final PeerProcesses processes;
  private final String server;
  private final String cli;
  private final String library;
  private final Path clusterFile;
  private final Map<String, String> knobs;
  private final List<String> processClasses = new ArrayList<>();
  private final String configuration;
  private final int transactionsPerProcess;

  public FoundationDbCluster(PeerSettings settings, PeerProcesses processes) throws IOException {
    this.processes = processes;
    server = settings.findBinary("fdbserver");
    cli = settings.findBinary("fdbcli");
    library = settings.findBinary("libfdb_c.so");
    clusterFile = processes.getDirectory().resolve("fdb.cluster");
    knobs = settings.mergeDefaults(FoundationDbCluster.class);
    transactionsPerProcess = settings.removeClientShare(knobs, "transactions");
    // The first three processes are also the coordinators.
    int logCount = addProcesses("logs", "log", ZONE_COUNT);
    addProcesses("storage_processes", "storage", ZONE_COUNT);
    configuration =
        "triple %s logs=%d commit_proxies=%d grv_proxies=%d resolvers=%d"
            .formatted(
                knobs.remove("engine"),
                logCount,
                addProcesses("commit_proxies", "commit_proxy", 1),
                addProcesses("grv_proxies", "grv_proxy", 1),
                addProcesses("resolvers", "resolution", 1));
    processClasses.addAll(List.of("master", "stateless"));
    for (String name : knobs.keySet()) {
      if (!name.startsWith("knob_")) {
        throw new IllegalArgumentException(
            "--set %s is unknown; the names of knobs start with knob_".formatted(name));
      }
    }
  }

  private int addProcesses(String settingName, String processClass, int minCount) {
    int count = PeerSettings.removeCount(knobs, settingName, minCount);
    processClasses.addAll(Collections.nCopies(count, processClass));
    return count;
  }

  /** Returns the properties of a {@link FoundationDbClient}. */
  public Map<String, String> startCluster() throws IOException {
    int basePort = LoopbackPorts.findFreeRange(processClasses.size());
    Files.writeString(
        clusterFile,
        IntStream.range(basePort, basePort + ZONE_COUNT)
            .mapToObj(port -> LoopbackPorts.HOST + ":" + port)
            .collect(Collectors.joining(",", "bench:bench@", "\n")));
    for (int index = 0; index < processClasses.size(); index++) {
      startServer(index, basePort + index);
    }
    processes.runTool(
        "fdbcli",
        List.of(cli, "-C", clusterFile.toString(), "--exec", "configure new " + configuration),
        Map.of());
    return Map.of(
        "cluster_file",
        clusterFile.toString(),
        "library",
        library,
        "transactions",
        String.valueOf(transactionsPerProcess));
  }

  private void startServer(int index, int port) throws IOException {
    String name = processClasses.get(index) + index;
    String zone = "zone" + index % ZONE_COUNT;
    List<String> command =
        new ArrayList<>(
            List.of(
                server,
                "--cluster-file=" + clusterFile,
                "--public-address=" + LoopbackPorts.HOST + ":" + port,
                "--class=" + processClasses.get(index),
                "--datadir=" + name,
                // The first three storage processes hold all data until it has been distributed.
                "--storage-memory=4GiB",
                "--locality-zoneid=" + zone,
                "--locality-machineid=" + zone));
    knobs.forEach((knob, value) -> command.add("--" + knob + "=" + value));
    processes.startProcess(name, command, ENVIRONMENT);
  }
}
