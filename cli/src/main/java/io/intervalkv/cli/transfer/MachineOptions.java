package io.intervalkv.cli.transfer;

import io.intervalkv.backup.MachineShare;
import picocli.CommandLine.Option;

/** The flags that divide a backup or a restore among machines. */
final class MachineOptions {
  @Option(
      names = "--machine-count",
      paramLabel = "N",
      description = "Machines that share the work. Start this command on each. Default: 1.")
  int machineCount = 1;

  @Option(
      names = "--machine-index",
      paramLabel = "N",
      description = "This machine's index, from 0. Machine 0 starts the run, and the others join.")
  int machineIndex;

  MachineShare createShare() {
    return new MachineShare(machineCount, machineIndex);
  }
}
