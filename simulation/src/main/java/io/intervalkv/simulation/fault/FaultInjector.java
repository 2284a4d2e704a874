package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.runtime.Draws.drawElement;
import static io.intervalkv.simulation.runtime.Draws.drawLogUniform;
import static io.intervalkv.simulation.runtime.Draws.drawSubset;

import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.network.FrameFaults;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.network.SimulatedNetwork;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.storage.file.InMemoryDirectory;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping faults at random times. Each seed uses a random subset of the {@link
 * FaultKind}s, because a mix of all of them rarely leaves the cluster working long enough to reach
 * deep states.
 */
public final class FaultInjector {
  private static final long SMALL_JUMP_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final long LARGE_JUMP_MICROS = TimeUnit.HOURS.toMicros(8);

  private static final double STEP_FAULT_PROBABILITY = 0.15;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<FaultKind> kinds;
  private final Duration meanInterval;
  private final long maxDurationMillis;
  private final FrameFaults backgroundFaults;
  private final DiskDamage diskDamage;
  private final @Nullable MembershipFaults membershipFaults;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private @Nullable Machine machineWithWrongClock;
  private long nextStepFaultNanos;
  private boolean isStopped;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
    this.kinds =
        drawSubset(
            random,
            List.of(FaultKind.values()),
            (int) drawLogUniform(random, 2, FaultKind.values().length));
    this.meanInterval = drawDuration(random, 150, 1200);
    this.maxDurationMillis = drawLogUniform(random, 300, 3000);
    this.backgroundFaults = drawFrameFaults(0.02);
    this.diskDamage = new DiskDamage(cluster);
    this.membershipFaults = random.nextBoolean() ? new MembershipFaults(cluster) : null;
  }

  public void start() {
    scheduler
        .getTrace()
        .printLine(
            () -> "faults %s every %s, and %s".formatted(kinds, meanInterval, backgroundFaults));
    network.setFrameFaults(backgroundFaults);
    scheduleFault();
    network.addObserver(this::injectFaultAtMembershipChange);
    if (membershipFaults != null) {
      membershipFaults.scheduleFault();
    }
  }

  /** Ends all faults, except pauses, which expire. */
  public void stop() {
    isStopped = true;
    if (membershipFaults != null) {
      membershipFaults.stop();
    }
    List.copyOf(pendingRepairs).forEach(this::runRepair);
    network.setFrameFaults(FrameFaults.NONE);
    scheduler.getTrace().printLine(() -> "faults stopped");
  }

  private void scheduleFault() {
    scheduler.schedule(
        random.nextLong(2 * meanInterval.toNanos()),
        () -> {
          if (!isStopped) {
            injectFault(drawElement(random, cluster.getNodes()));
            scheduleFault();
          }
        });
  }

  /** The steps of a move are too short for faults at random times to hit them often. */
  private void injectFaultAtMembershipChange(Frame frame) {
    if (!isStopped
        && scheduler.getNowNanos() >= nextStepFaultNanos
        && frame.message() instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.message() instanceof RaftMessage.AppendRequest request
        && request.entries().stream()
            .anyMatch(
                entry ->
                    entry.type() == LogEntry.Type.MEMBERSHIP
                        && entry.index() > request.commitIndex())
        && drawChance(random, STEP_FAULT_PROBABILITY)) {
      nextStepFaultNanos = scheduler.getNowNanos() + meanInterval.toNanos();
      Machine machine = random.nextBoolean() ? frame.source() : frame.target();
      SimulatedNode node =
          cluster.getNodes().stream()
              .filter(candidate -> candidate.getMachine().equals(machine))
              .findFirst()
              .orElseThrow();
      scheduler.schedule(
          random.nextLong(3 * cluster.getConfiguration().networkLatency().toNanos()),
          () -> {
            if (!isStopped) {
              scheduler.getTrace().recordEvent("fault.at_membership_change", machine);
              injectFault(node);
            }
          });
    }
  }

  private void injectFault(SimulatedNode node) {
    FaultKind kind = drawElement(random, kinds);
    Duration duration = drawDuration(random, 10, maxDurationMillis);
    List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());

    Machine machine = node.getMachine();
    scheduler.getTrace().recordEvent("fault." + kind, machine + " for " + duration);
    switch (kind) {
      case POWER_LOSS -> stopNodes(List.of(node), SimulatedNode::cutPower, duration);
      case POWER_LOSS_OF_SEVERAL ->
          stopNodes(drawSeveral(nodes), SimulatedNode::cutPower, duration);
      case POWER_LOSS_OF_ALL -> stopNodes(nodes, SimulatedNode::cutPower, duration);
      case POWER_LOSS_IN_FILE_OPERATION -> {
        node.cutPowerInFileOperation(random);
        scheduleRepair(duration, node::start);
      }
      case KILL -> stopNodes(List.of(node), SimulatedNode::kill, duration);
      case KILL_OF_SEVERAL -> stopNodes(drawSeveral(nodes), SimulatedNode::kill, duration);
      case WIPED_DISK -> {
        if (cluster.canWipeDisk(node)) {
          stopNodes(List.of(node), SimulatedNode::wipeDisk, duration);
        }
      }
      case OLD_DISK -> {
        SimulatedDisk backup = diskDamage.createBackup(node);
        scheduler.schedule(
            drawDuration(random, 1, 3000).toNanos(),
            () -> {
              if (backup != null && !isStopped && cluster.canWipeDisk(node)) {
                diskDamage.restoreBackup(node, backup);
                restartWithCrashes(node, duration);
              }
            });
      }
      case CORRUPTED_FILE -> {
        if (cluster.canWipeDisk(node) && diskDamage.corruptFile(node)) {
          restartWithCrashes(node, duration);
        }
      }
      case FAILING_DISK -> {
        InMemoryDirectory.Fault fault =
            random.nextBoolean()
                ? InMemoryDirectory.Fault.DISK_FULL
                : InMemoryDirectory.Fault.SYNC_ERROR;
        for (SimulatedNode failingNode : drawChance(random, 0.3) ? nodes : List.of(node)) {
          failingNode.failDisk(fault, random.nextInt(8));
          scheduleRepair(duration, failingNode::start);
        }
      }
      case PAUSE -> node.getLoops().forEach(loop -> loop.pause(duration));
      case PAUSE_OF_ONE_LOOP ->
          drawSubset(random, node.getLoops(), 1).forEach(loop -> loop.pause(duration));
      case CLIENT_PAUSE ->
          drawSubset(random, cluster.getRunningClients(), 1)
              .forEach(client -> client.getLoop().pause(duration));
      case SLOW_DISK -> {
        machine.setDiskLatencyNanos(drawDuration(random, 5, 500).toNanos());
        scheduleRepair(
            duration,
            () -> machine.setDiskLatencyNanos(cluster.getConfiguration().diskLatency().toNanos()));
      }
      case SLOW_LINK -> {
        machine.setNetworkDelayNanos(drawDuration(random, 5, 300).toNanos());
        scheduleRepair(duration, () -> machine.setNetworkDelayNanos(0));
      }
      case ISOLATION ->
          splitMachines(
              Stream.concat(Stream.of(machine), drawHalf(getClientMachines()).stream()).toList(),
              true,
              duration);
      case PARTITION -> splitMachines(drawHalf(getAllMachines()), true, duration);
      case ONE_WAY_PARTITION ->
          splitMachines(
              random.nextBoolean() ? List.of(machine) : drawHalf(getAllMachines()),
              false,
              duration);
      case BROKEN_LINK -> {
        List<SimulatedNode> pair = drawSubset(random, nodes, 2);
        addPartition(
            List.of(pair.getFirst().getMachine()),
            List.of(pair.getLast().getMachine()),
            random.nextBoolean(),
            duration);
      }
      case CONNECTION_RESETS -> network.resetConnections(drawElement(random, getAllMachines()));
      case UNRELIABLE_NETWORK -> {
        network.setFrameFaults(drawFrameFaults(0.4));
        scheduleRepair(duration, () -> network.setFrameFaults(backgroundFaults));
      }
      case SMALL_CLOCK_JUMP -> injectSmallClockJump(node);
      case SMALL_CLOCK_JUMPS_OF_ALL -> {
        nodes.forEach(this::injectSmallClockJump);
        scheduleRepair(duration, () -> nodes.forEach(this::injectSmallClockJump));
      }
      case LARGE_CLOCK_JUMP ->
          injectLargeClockJump(drawElement(random, getAllMachines()), duration);
      case CLIENT_DEATH ->
          drawSubset(random, cluster.getRunningClients(), 2)
              .forEach(
                  client -> {
                    FrameRule rule =
                        network.holdFrames(new ClientDeath(client, random)::interceptFrame);
                    scheduleRepair(duration.plusSeconds(1), rule::remove);
                  });
    }
  }

  /** The nodes restart at different times, so that some run without the others. */
  private void stopNodes(
      List<SimulatedNode> nodes, Consumer<SimulatedNode> stopAction, Duration duration) {
    for (SimulatedNode node : nodes) {
      stopAction.accept(node);
      scheduleRepair(
          Duration.ofNanos(random.nextLong(duration.toNanos() / 2, duration.toNanos())),
          node::start);
    }
  }

  /** Starts {@code node}, and may cut its power repeatedly during its check and its recovery. */
  private void restartWithCrashes(SimulatedNode node, Duration delay) {
    scheduleRepair(
        delay,
        () -> {
          node.start();
          scheduler.schedule(
              drawDuration(random, 2, 500).toNanos(),
              () -> {
                if (!isStopped && random.nextBoolean()) {
                  node.cutPower();
                  restartWithCrashes(node, drawDuration(random, 1, 100));
                }
              });
        });
  }

  private void splitMachines(List<Machine> side, boolean isSymmetric, Duration duration) {
    List<Machine> otherSide =
        getAllMachines().stream().filter(machine -> !side.contains(machine)).toList();
    if (random.nextBoolean()) {
      addPartition(side, otherSide, isSymmetric, duration);
    } else {
      addPartition(otherSide, side, isSymmetric, duration);
    }
  }

  private void addPartition(
      List<Machine> sources, List<Machine> targets, boolean isSymmetric, Duration duration) {
    Partition partition = new Partition(sources, targets, isSymmetric, random.nextBoolean());
    scheduler.getTrace().printLine(partition::toString);
    network.addPartition(partition);
    scheduleRepair(duration, () -> network.removePartition(partition));
  }

  private void injectSmallClockJump(SimulatedNode node) {
    if (!node.getMachine().equals(machineWithWrongClock)) {
      node.getMachine()
          .setClockOffsetMicros(drawClockOffsetMicros(SMALL_JUMP_MICROS / 50, SMALL_JUMP_MICROS));
    }
  }

  /** The cluster time is a median, so only a minority of the clocks may be far off. */
  private void injectLargeClockJump(Machine machine, Duration duration) {
    if (machineWithWrongClock == null) {
      machineWithWrongClock = machine;
      machine.setClockOffsetMicros(drawClockOffsetMicros(SMALL_JUMP_MICROS, LARGE_JUMP_MICROS));
      scheduleRepair(
          duration,
          () -> {
            machine.setClockOffsetMicros(0);
            machineWithWrongClock = null;
          });
    }
  }

  private long drawClockOffsetMicros(long minMicros, long maxMicros) {
    long offsetMicros =
        (random.nextBoolean() ? 1 : -1) * drawLogUniform(random, minMicros, maxMicros);
    scheduler.getTrace().printLine(() -> "clock offset " + offsetMicros + " microseconds");
    return offsetMicros;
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

  private <T> List<T> drawSeveral(List<T> elements) {
    return drawSubset(random, elements, random.nextInt(2, elements.size()));
  }

  private <T> List<T> drawHalf(List<T> elements) {
    return elements.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private List<Machine> getClientMachines() {
    return cluster.getRunningClients().stream().map(SimulatedClient::getMachine).toList();
  }

  private List<Machine> getAllMachines() {
    return Stream.concat(
            cluster.getNodes().stream().map(SimulatedNode::getMachine),
            getClientMachines().stream())
        .toList();
  }

  private void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    scheduler.schedule(delay.toNanos(), () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
