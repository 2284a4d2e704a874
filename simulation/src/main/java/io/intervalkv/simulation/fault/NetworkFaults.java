package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.runtime.Draws.drawElement;
import static io.intervalkv.simulation.runtime.Draws.drawLogUniform;
import static io.intervalkv.simulation.runtime.Draws.drawSubset;

import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameFaults;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.network.SimulatedNetwork;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Partitions the network, resets connections, and delays, drops and duplicates frames. */
final class NetworkFaults {
  private static final double MAX_BACKGROUND_FAULT_PROBABILITY = 0.02;
  private static final double MAX_RAISED_FAULT_PROBABILITY = 0.4;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final RepairScheduler repairs;
  private final FrameFaults backgroundFaults;

  NetworkFaults(SimulatedCluster cluster, RandomGenerator random, RepairScheduler repairs) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
    this.repairs = repairs;
    this.backgroundFaults = drawFrameFaults(MAX_BACKGROUND_FAULT_PROBABILITY);
  }

  /** Returns the frame faults that apply outside {@link #raiseFrameFaults}. */
  FrameFaults getBackgroundFaults() {
    return backgroundFaults;
  }

  void raiseFrameFaults(Duration duration) {
    network.setFrameFaults(drawFrameFaults(MAX_RAISED_FAULT_PROBABILITY));
    repairs.scheduleRepair(duration, () -> network.setFrameFaults(backgroundFaults));
  }

  void delayFrames(Machine machine, Duration duration) {
    machine.setNetworkDelayNanos(drawDuration(random, 5, 300).toNanos());
    repairs.scheduleRepair(duration, () -> machine.setNetworkDelayNanos(0));
  }

  void delayOneDirection(Machine machine, Duration duration) {
    long delayNanos = drawDuration(random, 2, 50).toNanos();
    boolean isInbound = random.nextBoolean();
    for (SimulatedNode node : cluster.getNodes()) {
      Machine source = isInbound ? node.getMachine() : machine;
      Machine target = isInbound ? machine : node.getMachine();
      source.setOneWayDelayNanos(target, delayNanos);
      repairs.scheduleRepair(duration, () -> source.setOneWayDelayNanos(target, 0));
    }
  }

  /** Separates {@code machine} and about half of the clients from all other machines. */
  void isolateMachine(Machine machine, Duration duration) {
    Stream<Machine> clientMachines =
        drawHalf(cluster.getRunningClients()).stream().map(SimulatedClient::getMachine);
    splitMachines(Stream.concat(Stream.of(machine), clientMachines).toList(), true, duration);
  }

  void injectPartition(Duration duration) {
    splitMachines(drawHalf(cluster.listMachines()), true, duration);
  }

  /** One side is either {@code machine} alone or about half of all machines. */
  void injectOneWayPartition(Machine machine, Duration duration) {
    splitMachines(
        random.nextBoolean() ? List.of(machine) : drawHalf(cluster.listMachines()),
        false,
        duration);
  }

  /** Splits all machines into two sides, one with {@code first} and one with {@code second}. */
  void separateMachines(Machine first, Machine second, Duration duration) {
    List<Machine> firstSide =
        Stream.concat(Stream.of(first), drawHalf(cluster.listMachines()).stream()).toList();
    List<Machine> secondSide =
        Stream.concat(Stream.of(second), cluster.listMachines().stream())
            .filter(machine -> !firstSide.contains(machine))
            .toList();
    addPartition(firstSide, secondSide, true, duration);
    // Each side would otherwise keep its connections to the other machine until a timeout.
    network.resetConnections(second);
  }

  void breakLink(Duration duration) {
    List<SimulatedNode> pair = drawSubset(random, cluster.getNodes(), 2);
    addPartition(
        List.of(pair.getFirst().getMachine()),
        List.of(pair.getLast().getMachine()),
        random.nextBoolean(),
        duration);
  }

  void resetConnections() {
    network.resetConnections(drawElement(random, cluster.listMachines()));
  }

  private void splitMachines(List<Machine> side, boolean isSymmetric, Duration duration) {
    List<Machine> otherSide =
        cluster.listMachines().stream().filter(machine -> !side.contains(machine)).toList();
    if (random.nextBoolean()) {
      addPartition(side, otherSide, isSymmetric, duration);
    } else {
      addPartition(otherSide, side, isSymmetric, duration);
    }
  }

  private void addPartition(
      List<Machine> sources, List<Machine> targets, boolean isSymmetric, Duration duration) {
    Partition partition = new Partition(sources, targets, isSymmetric, random.nextBoolean());
    cluster.getScheduler().getTrace().printLine(partition::toString);
    network.addPartition(partition);
    repairs.scheduleRepair(duration, () -> network.removePartition(partition));
  }

  private FrameFaults drawFrameFaults(double maxProbability) {
    return new FrameFaults(
        drawProbability(maxProbability),
        drawProbability(maxProbability),
        drawProbability(maxProbability),
        drawProbability(maxProbability / 20),
        drawDuration(random, 5, 5000).toNanos());
  }

  private double drawProbability(double maxProbability) {
    return drawChance(random, 0.4) ? 0 : maxProbability / drawLogUniform(random, 1, 20);
  }

  private <T> List<T> drawHalf(List<T> elements) {
    return elements.stream().filter(_ -> random.nextBoolean()).toList();
  }
}
