package io.intervalkv.backup;

import io.intervalkv.protocol.ArgumentChecks;

/** One of the machines that run the same backup or restore, and divide its files. */
public record MachineShare(int machineCount, int machineIndex) {
  public static final MachineShare SINGLE = new MachineShare(1, 0);

  public MachineShare {
    ArgumentChecks.checkRange("--machine-count", machineCount, 1, 1024);
    ArgumentChecks.checkRange("--machine-index", machineIndex, 0, machineCount - 1);
  }

  /** Returns whether this machine starts the operation, which the others join. */
  boolean isCoordinator() {
    return machineIndex == 0;
  }

  boolean includesFile(int fileIndex) {
    return fileIndex % machineCount == machineIndex;
  }
}
