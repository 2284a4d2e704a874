package io.intervalkv.bench.machine;

import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * This machine's part in a run. Error messages name the flags.
 *
 * @param machineIndex 0 on the coordinator
 * @param coordinator where the coordinator listens; may be null if there is one machine
 */
public record MachineSettings(
    int machineCount, int machineIndex, @Nullable NodeAddress coordinator) {
  public static final MachineSettings SINGLE = new MachineSettings(1, 0, null);

  /** Each machine pins a snapshot for its verification, and a cluster allows 256 pins. */
  private static final int MAX_MACHINE_COUNT = 200;

  public MachineSettings {
    ArgumentChecks.checkRange("--machine-count", machineCount, 1, MAX_MACHINE_COUNT);
    ArgumentChecks.checkRange("--machine-index", machineIndex, 0, machineCount - 1);
    if (machineCount > 1 && coordinator == null) {
      throw new IllegalArgumentException(
          "--machine-count " + machineCount + " needs --coordinator");
    }
  }

  public boolean isCoordinator() {
    return machineIndex == 0;
  }

  /** Returns this machine's part of {@code total}. The parts of all machines sum to it. */
  public int computeShare(int total) {
    return (total + machineIndex) / machineCount;
  }
}
