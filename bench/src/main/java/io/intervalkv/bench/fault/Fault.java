package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.ClusterFeature;
import io.intervalkv.protocol.cluster.ServerDefaults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fault that the benchmark injects during the measured period. A leader is the node that leads
 * the most shards. A follower is a node that runs with {@code --avoid-leadership}.
 */
public enum Fault {
  NONE(null),
  KILL_LEADER(NodeFault.KILL),
  KILL_FOLLOWER(NodeFault.KILL),
  PAUSE_LEADER(NodeFault.PAUSE),
  PAUSE_FOLLOWER(NodeFault.PAUSE),
  PARTITION_LEADER(NodeFault.PARTITION),
  PARTITION_FOLLOWER(NodeFault.PARTITION),
  ONE_WAY_PARTITION_LEADER(NodeFault.OUTBOUND_PARTITION),
  ONE_WAY_PARTITION_FOLLOWER(NodeFault.OUTBOUND_PARTITION),
  SLOW_LINK_LEADER(NodeFault.SLOW_LINK),
  SLOW_LINK_FOLLOWER(NodeFault.SLOW_LINK),
  SLOW_DISK_LEADER(NodeFault.SLOW_DISK),
  SLOW_DISK_FOLLOWER(NodeFault.SLOW_DISK),
  WIPE_DISK_LEADER(NodeFault.WIPE_DISK),
  WIPE_DISK_FOLLOWER(NodeFault.WIPE_DISK),
  /** SIGKILL for all nodes, which are restarted at once. */
  KILL_ALL(null),
  /** SIGTERM and a restart for one node after the other. */
  ROLLING_RESTART(null),
  /** The node count doubles, one node is lost, another is drained, and the others are restarted. */
  MEMBERSHIP(null),
  /** Short pauses of one node in three. See {@link HostStalls}. */
  STALLS(null),
  /** The nodes of {@link #STALLS} without the stalls, as a baseline. */
  NO_STALLS(null),
  /** A seeded sequence of {@link NodeFault}s, one at a time. */
  RANDOM(null),
  /** Sessions die in the middle of commits, and one client process gets SIGKILL. */
  CLIENT_DEATH(null);

  private static final int MIN_REBUILD_DELAY_SECONDS = 5;

  private static final int MAX_SHORT_WARMUP_SECONDS = 3;

  private final @Nullable NodeFault nodeFault;

  Fault(@Nullable NodeFault nodeFault) {
    this.nodeFault = nodeFault;
  }

  public static Fault parseFault(String flagValue) {
    for (Fault fault : values()) {
      if (fault.toString().equals(flagValue)) {
        return fault;
      }
    }
    throw new IllegalArgumentException(
        "--fault is '%s', but must be one of %s".formatted(flagValue, Arrays.toString(values())));
  }

  /** Returns whether the fault acts on node processes, which the benchmark must then own. */
  public boolean isNodeFault() {
    return this != NONE && this != CLIENT_DEATH;
  }

  /** Returns whether each node of the temporary cluster counts as a machine of its own. */
  public boolean needsSeparateMachines() {
    return this == STALLS || this == NO_STALLS;
  }

  /** Returns whether the fault loses a disk, whose data must then exist on two other nodes. */
  public boolean canWipeDisk() {
    return this == RANDOM || this == MEMBERSHIP || nodeFault == NodeFault.WIPE_DISK;
  }

  /** Returns what a temporary cluster must offer for this fault. */
  public Set<ClusterFeature> getRequiredFeatures() {
    Set<ClusterFeature> features = EnumSet.noneOf(ClusterFeature.class);
    for (NodeFault candidate : NodeFault.values()) {
      if (this == RANDOM || candidate == nodeFault) {
        features.addAll(candidate.getRequiredFeatures());
      }
    }
    if (isFollowerFault()) {
      features.add(ClusterFeature.FOLLOWER_NODE);
    }
    return features;
  }

  /** Returns whether the fault is a sequence of an operator's procedures. */
  public boolean isMaintenance() {
    return this == ROLLING_RESTART || this == MEMBERSHIP;
  }

  /** Returns how many nodes a cluster that starts with {@code initialNodeCount} has at most. */
  public int computeMaxNodeCount(int initialNodeCount) {
    return this == MEMBERSHIP ? 2 * initialNodeCount : initialNodeCount;
  }

  /** Returns flags for the nodes of a temporary cluster, for a run of these durations. */
  public List<String> createServerFlags(int warmupSeconds, int seconds) {
    List<String> flags = new ArrayList<>();
    // A short run has no steady state to protect, and saves the time of the nodes' own warm-up.
    if (warmupSeconds > (isMaintenance() ? 0 : MAX_SHORT_WARMUP_SECONDS)) {
      flags.add("--warmup-seconds=" + Math.min(warmupSeconds, ServerDefaults.WARMUP_SECONDS));
    }
    if (this == MEMBERSHIP) {
      flags.add("--rebuild-delay=" + Math.max(MIN_REBUILD_DELAY_SECONDS, seconds / 12));
    }
    return flags;
  }

  boolean isFollowerFault() {
    return name().endsWith("_FOLLOWER");
  }

  NodeFault getNodeFault() {
    return Objects.requireNonNull(nodeFault, name());
  }

  /** Returns the value of the {@code --fault} flag. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
