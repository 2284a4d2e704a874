package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.network.SimulatedNetwork;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.storage.state.StateStoreSettings;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Latencies that clients see during faults, in simulated time, which is deterministic. */
class FailoverTest {
  private static final long MAX_FAILOVER_MILLIS = 250;
  private static final long MAX_UNDISTURBED_MILLIS = 50;
  private static final Duration LATENCY = Duration.ofMillis(1);
  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(2);

  enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    NO_INBOUND,
    NO_OUTBOUND,
    CUT_FROM_PEERS,
    CUT_FROM_ONE_PEER,
    CUT_FROM_CLIENTS,
    SLOW_DISK,
    STUCK_DISK,
    LINK_DELAY_25_MS,
    LINK_DELAY_100_MS,
    REPLICATION_AT_10_KB_PER_SECOND,
    REPLICATION_AT_100_BYTES_PER_SECOND,
    SLOW_CPU
  }

  @ParameterizedTest
  @EnumSource
  void failsOverInTime(Fault fault) {
    List<Long> latenciesMillis = new ArrayList<>();
    for (int seed = 1; seed <= 4; seed++) {
      FailoverRun run = new FailoverRun(seed, LATENCY, seed == 1 ? Duration.ZERO : WARM_UP);
      SimulatedNode node = run.cluster.findLeader(seed).orElseThrow();
      injectFault(run.cluster, node, fault);
      latenciesMillis.add(run.measureMaxLatencyMillis(Duration.ofSeconds(1)));
      assertThat(run.measureMaxLatencyMillis(Duration.ofMillis(800)))
          .as("latency after the failover, seed %d", seed)
          .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
      boolean keepsLeadership = fault == Fault.CUT_FROM_ONE_PEER || fault == Fault.CUT_FROM_CLIENTS;
      assertThat(run.countLedShards(node) > 0).isEqualTo(keepsLeadership);
    }
    System.out.println(fault + ": slowest transaction in ms, by seed: " + latenciesMillis);
    assertThat(latenciesMillis).allMatch(millis -> millis <= MAX_FAILOVER_MILLIS);
  }

  @Test
  void spreadsLeadershipsOverBothSurvivorsWithOneElectionEach() {
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP);
    SimulatedNode node = run.cluster.findLeader(1).orElseThrow();
    run.advanceTime(Duration.ofSeconds(1));
    node.cutPower();
    run.advanceTime(Duration.ofSeconds(1));
    for (SimulatedNode survivor : run.cluster.getNodes()) {
      if (!survivor.equals(node)) {
        assertThat(run.countLedShards(survivor)).isBetween(5L, 7L);
        assertThat(survivor.getReplicas()).allMatch(replica -> replica.term() <= 2);
      }
    }
  }

  @Test
  void hidesRepeatedStallsAndTheReturnOfLeadership() {
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP);
    SimulatedNode node = run.cluster.findLeader(1).orElseThrow();
    long ledCount = run.countLedShards(node);
    for (int stall = 0; stall < 6; stall++) {
      pauseNode(node, Duration.ofMillis(400));
      assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
          .isLessThanOrEqualTo(stall == 0 ? MAX_FAILOVER_MILLIS : MAX_UNDISTURBED_MILLIS);
      assertThat(run.countLedShards(node)).isZero();
    }
    assertThat(run.measureMaxLatencyMillis(Duration.ofSeconds(12)))
        .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
    assertThat(run.countLedShards(node)).isEqualTo(ledCount);
    pauseNode(node, FAULT_DURATION);
    assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
        .isLessThanOrEqualTo(MAX_FAILOVER_MILLIS);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"PAUSE", "SLOW_DISK", "LINK_DELAY_100_MS", "REPLICATION_AT_10_KB_PER_SECOND"})
  void hidesStalledFollowerAndItsCatchUp(Fault fault) {
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP);
    SimulatedNode node = run.cluster.findLeader(1).orElseThrow();
    pauseNode(node, Duration.ofMillis(500));
    run.advanceTime(Duration.ofSeconds(1));
    long electionCount = run.getElectionCount();
    injectFault(run.cluster, node, fault);
    assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
        .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
    node.getMachine().setNetworkDelayNanos(0);
    node.getMachine().setReplicationNanosPerByte(0);
    node.getMachine().setDiskLatencyNanos(LATENCY.toNanos());
    assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
        .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
    assertThat(run.getElectionCount()).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 10})
  void holdsNoElectionForShortHostStalls(int oneWayMillis) {
    FailoverRun run = new FailoverRun(1, Duration.ofMillis(oneWayMillis), WARM_UP);
    long electionCount = run.getElectionCount();
    for (int stall = 0; stall < 12; stall++) {
      pauseNode(run.cluster.getNodes().get(stall % 3), Duration.ofMillis(50 - 10 * (stall % 4)));
      run.advanceTime(Duration.ofMillis(703));
    }
    assertThat(run.getElectionCount()).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void toleratesLongerNetworkStallsAfterAShortOneButStillFailsOver(int seed) {
    FailoverRun run = new FailoverRun(seed, LATENCY, WARM_UP);
    List<SimulatedNode> nodes = run.cluster.getNodes();
    run.advanceTime(Duration.ofSeconds(1));
    long electionCount = run.getElectionCount();

    stallNetwork(run, nodes.get(0), Duration.ofMillis(52));
    run.advanceTime(Duration.ofSeconds(15));
    stallNetwork(run, nodes.get(1), Duration.ofMillis(70));
    run.advanceTime(Duration.ofSeconds(1));
    assertThat(run.getElectionCount()).isEqualTo(electionCount);

    pauseNode(nodes.get(2), FAULT_DURATION);
    assertThat(run.measureMaxLatencyMillis(Duration.ofSeconds(1))).isBetween(75L, 150L);
  }

  @Test
  void transfersNoLeadershipAfterOneLongStallHasEnded() {
    FailoverRun run = new FailoverRun(1, LATENCY, Duration.ZERO);

    pauseNode(run.cluster.findLeader(1).orElseThrow(), Duration.ofMillis(100));
    run.advanceTime(Duration.ofSeconds(1));

    assertThat(run.cluster.getServerEventCount("slow_leader_transfers")).isZero();
  }

  @Test
  void sendsHeartbeatsWithEntriesUnderLoad() {
    FailoverRun run = new FailoverRun(1, LATENCY, Duration.ZERO);
    List<Handshake.Purpose> purposes = new ArrayList<>();
    run.cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.message() instanceof PeerFrame.Ping) {
                purposes.add(frame.purpose());
              }
            });

    run.advanceTime(Duration.ofSeconds(1));

    assertThat(purposes)
        .hasSizeGreaterThan(590)
        .filteredOn(Handshake.Purpose.CONTROL::equals)
        .hasSizeLessThan(purposes.size() / 4);
  }

  @Test
  void replacesNewLeaderThatCannotApplyItsLog() {
    NodeTuning defaults = ClusterConfiguration.DEFAULT.tuning();
    NodeTuning tuning =
        new NodeTuning(
            defaults.raft(),
            defaults.log(),
            new StateStoreSettings(defaults.stateStore().writeDelayNanos(), 4 << 10, 32 << 10),
            defaults.failureDetection(),
            defaults.shard(),
            defaults.repair(),
            defaults.requestLimits(),
            defaults.maxReplayBytes());
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP, tuning);
    List<SimulatedNode> nodes = run.cluster.getNodes();
    nodes.getFirst().getMachine().setStateWriteDelayNanos(TimeUnit.HOURS.toNanos(1));
    run.advanceTime(Duration.ofSeconds(5));
    assertThat(run.countLedShards(nodes.getFirst())).isZero();

    nodes.getLast().cutPower();

    assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
        .isLessThanOrEqualTo(MAX_FAILOVER_MILLIS);
    assertThat(run.countLedShards(nodes.get(1))).isEqualTo(FailoverRun.SHARD_COUNT);
  }

  @Test
  void hidesRollingRestart() {
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP);
    for (SimulatedNode node : run.cluster.getNodes()) {
      assertThat(run.countLedShards(node)).isPositive();
      CompletableFuture<Void> drained = node.drainLeaderships();
      assertThat(run.measureMaxLatencyMillis(Duration.ofMillis(150)))
          .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
      assertThat(drained).isDone();
      assertThat(run.countLedShards(node)).isZero();
      node.kill();
      run.cluster.getScheduler().schedule(TimeUnit.MILLISECONDS.toNanos(500), node::start);
      assertThat(run.measureMaxLatencyMillis(FAULT_DURATION))
          .isLessThanOrEqualTo(MAX_UNDISTURBED_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLeadersIfAllDisksAreSlow(boolean hasPreferredLeaders) {
    ClusterConfiguration configuration =
        hasPreferredLeaders
            ? ClusterConfiguration.DEFAULT.withPreferredLeaders()
            : ClusterConfiguration.DEFAULT;
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP, configuration.tuning());
    long electionCount = run.getElectionCount();
    run.cluster.getNodes().forEach(node -> injectFault(run.cluster, node, Fault.SLOW_DISK));
    assertThat(run.measureMaxLatencyMillis(Duration.ofSeconds(20))).isLessThan(4000);
    assertThat(run.getElectionCount()).isEqualTo(electionCount);
  }

  /** The mean delay of an idle disk falls between its syncs, but a transfer would take seconds. */
  @Test
  void keepsIdleLeadersIfAllDisksAreSlow() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    SimulatedNode preferredLeader = cluster.findLeader(1).orElseThrow();
    preferredLeader.kill();
    cluster.waitUntil("a new leader", () -> cluster.findLeader(1).isPresent());
    cluster.getNodes().forEach(node -> injectFault(cluster, node, Fault.SLOW_DISK));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    preferredLeader.start();
    cluster.getScheduler().advanceTime(Duration.ofMinutes(3));

    assertThat(cluster.findLeader(1).orElseThrow()).isNotEqualTo(preferredLeader);
  }

  @Test
  void stopsElectingIfAllNodesStall() {
    FailoverRun run = new FailoverRun(1, LATENCY, WARM_UP);
    long electionCount = 0;
    for (int stall = 0; stall < 60; stall++) {
      if (stall == 40) {
        electionCount = run.getElectionCount();
      }
      pauseNode(run.cluster.getNodes().get(stall % 3), Duration.ofMillis(150));
      run.advanceTime(Duration.ofMillis(200));
    }
    assertThat(run.getElectionCount()).isEqualTo(electionCount);
  }

  static void injectFault(SimulatedCluster cluster, SimulatedNode node, Fault fault) {
    Machine machine = node.getMachine();
    List<Machine> self = List.of(machine);
    List<Machine> peers =
        cluster.getNodes().stream()
            .filter(other -> !other.equals(node))
            .map(SimulatedNode::getMachine)
            .toList();
    List<Machine> clients =
        cluster.getRunningClients().stream().map(SimulatedClient::getMachine).toList();
    List<Machine> others = Stream.concat(peers.stream(), clients.stream()).toList();
    SimulatedNetwork network = cluster.getNetwork();
    switch (fault) {
      case KILL -> node.kill();
      case POWER_LOSS -> node.cutPower();
      case PAUSE -> pauseNode(node, FAULT_DURATION);
      case ISOLATION -> network.addPartition(new Partition(self, others, true, false));
      case NO_INBOUND -> network.addPartition(new Partition(others, self, false, false));
      case NO_OUTBOUND -> network.addPartition(new Partition(self, others, false, false));
      case CUT_FROM_PEERS -> network.addPartition(new Partition(self, peers, true, false));
      case CUT_FROM_ONE_PEER ->
          network.addPartition(new Partition(self, peers.subList(0, 1), true, false));
      case CUT_FROM_CLIENTS -> network.addPartition(new Partition(self, clients, true, false));
      case SLOW_DISK -> machine.setDiskLatencyNanos(TimeUnit.MILLISECONDS.toNanos(400));
      case STUCK_DISK -> machine.setDiskLatencyNanos(TimeUnit.HOURS.toNanos(1));
      case LINK_DELAY_25_MS -> machine.setNetworkDelayNanos(TimeUnit.MILLISECONDS.toNanos(25));
      case LINK_DELAY_100_MS -> machine.setNetworkDelayNanos(TimeUnit.MILLISECONDS.toNanos(100));
      case REPLICATION_AT_10_KB_PER_SECOND -> machine.setReplicationNanosPerByte(100_000);
      case REPLICATION_AT_100_BYTES_PER_SECOND -> machine.setReplicationNanosPerByte(10_000_000);
      case SLOW_CPU -> {
        // Each stall is shorter than the election timeout.
        for (int stall = 0; stall < 40; stall++) {
          cluster
              .getScheduler()
              .schedule(
                  TimeUnit.MILLISECONDS.toNanos(51L * stall),
                  () -> pauseNode(node, Duration.ofMillis(50)));
        }
      }
    }
  }

  /** Delays all frames to and from {@code node}, while its threads keep running. */
  private static void stallNetwork(FailoverRun run, SimulatedNode node, Duration duration) {
    Machine machine = node.getMachine();
    FrameRule stall =
        run.cluster
            .getNetwork()
            .holdFrames(frame -> frame.source().equals(machine) || frame.target().equals(machine));
    run.advanceTime(duration);
    stall.releaseFrames();
  }

  private static void pauseNode(SimulatedNode node, Duration duration) {
    node.getLoops().forEach(loop -> loop.pause(duration));
  }
}
