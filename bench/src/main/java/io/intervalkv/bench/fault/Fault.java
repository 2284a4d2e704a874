package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.ClusterFeature;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;

/** A fault that the benchmark injects during the measured period. */
public enum Fault {
  NONE,
  /** SIGKILL for the node that leads the most shards, which is restarted later. */
  KILL_LEADER,
  /** SIGSTOP for the node that leads the most shards, and SIGCONT later. */
  PAUSE_LEADER,
  /** SIGSTOP for the node that leads the fewest shards, and SIGCONT later. */
  PAUSE_FOLLOWER,
  /** SIGKILL for all nodes, which are restarted at once. */
  KILL_ALL,
  /** Sessions die in the middle of commits, and one client process gets SIGKILL. */
  CLIENT_DEATH;

  public static Fault parseFault(String flagValue) {
    for (Fault fault : values()) {
      if (fault.toString().equals(flagValue)) {
        return fault;
      }
    }
    throw new IllegalArgumentException(
        "--fault is '%s', but must be one of %s".formatted(flagValue, Arrays.toString(values())));
  }

  /** Returns whether the fault signals node processes, which the benchmark must then own. */
  public boolean isNodeFault() {
    return this != NONE && this != CLIENT_DEATH;
  }

  /** Returns what a temporary cluster must offer for this fault. */
  public Set<ClusterFeature> getRequiredFeatures() {
    return this == PAUSE_FOLLOWER ? Set.of(ClusterFeature.FOLLOWER_NODE) : Set.of();
  }

  /** Returns the value of the {@code --fault} flag. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
