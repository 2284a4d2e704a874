package io.intervalkv.bench.run;

import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.store.SessionSettings;
import io.intervalkv.protocol.ArgumentChecks;
import io.intervalkv.protocol.cluster.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * How the measured client processes use the client library. Error messages name the flags.
 *
 * @param totalCount the sessions of all processes of all machines; null for one per process
 * @param hasProxy whether all sessions of a machine connect through one proxy process
 * @param gateway not null if each session is a connection to this running gateway
 */
public record SessionFlags(
    @Nullable Integer totalCount,
    boolean isBlocking,
    boolean hasProxy,
    boolean hasIdempotencyKeys,
    @Nullable NodeAddress gateway) {
  public static final SessionFlags DEFAULT = new SessionFlags(null, false, false, false, null);

  private static final long MAX_COUNT_PER_MACHINE = 10_000;

  /** Returns the most processes of {@code machine} that can each have a session. */
  public int computeMaxProcessCount(MachineSettings machine) {
    if (totalCount == null) {
      return Integer.MAX_VALUE;
    }
    int machineCount = machine.machineCount();
    ArgumentChecks.checkRange(
        "--sessions", totalCount, machineCount, machineCount * MAX_COUNT_PER_MACHINE);
    return machine.computeShare(totalCount);
  }

  /** Returns the part of one of the {@code processCount} processes of {@code machine}. */
  SessionSettings computeShare(MachineSettings machine, int processIndex, int processCount) {
    return new SessionSettings(
        totalCount == null ? 1 : (machine.computeShare(totalCount) + processIndex) / processCount,
        isBlocking,
        hasIdempotencyKeys,
        gateway);
  }
}
