package io.intervalkv.tools.bench;

import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.protocol.cluster.NodeAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a run whose load comes from several machines. */
final class MachineOptions {
  @Option(
      names = "--machine-count",
      paramLabel = "N",
      description = "Client machines that share --rate. Start this command on each. Default: 1.")
  int machineCount = 1;

  @Option(
      names = "--machine-index",
      paramLabel = "N",
      description = "This machine's index. Machine 0 is the coordinator, and prints the result.")
  @Nullable Integer machineIndex;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Where machine 0 listens for the other machines.")
  @Nullable String coordinator;

  MachineSettings createSettings() {
    if (machineCount > 1 && machineIndex == null) {
      throw new IllegalArgumentException(
          "--machine-count " + machineCount + " needs --machine-index");
    }
    return new MachineSettings(
        machineCount,
        machineIndex == null ? 0 : machineIndex,
        coordinator == null ? null : NodeAddress.parse(coordinator));
  }
}
