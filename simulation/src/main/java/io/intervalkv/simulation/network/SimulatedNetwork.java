package io.intervalkv.simulation.network;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import io.intervalkv.simulation.runtime.SimulatedProcess;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries encoded frames between simulated processes, and injects network faults. */
public final class SimulatedNetwork {
  private record Listener(
      SimulatedProcess process, int nodeId, IntFunction<Acceptor> acceptorsByLoop) {}

  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long lastSessionId;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long latencyNanos;
  private final Map<NodeAddress, List<Listener>> listeners = new HashMap<>();
  private final Map<Integer, NodeAddress> addressesByNodeId = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final Map<Machine, List<Machine>> allowedSourcesByTarget = new HashMap<>();
  private final List<FrameRule> rules = new ArrayList<>();
  private final List<Consumer<Frame>> observers = new ArrayList<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();
  private FrameFaults frameFaults = FrameFaults.NONE;

  /**
   * @param latencyNanos the typical one-way delay between two machines
   */
  public SimulatedNetwork(Scheduler scheduler, long latencyNanos) {
    this.scheduler = scheduler;
    this.random = scheduler.createRandom();
    this.latencyNanos = latencyNanos;
  }

  /**
   * Accepts connections at {@code address} for as long as {@code process} runs.
   *
   * @param nodeId the only id that a handshake may name, or 0 for a node that joins
   */
  public void listen(
      NodeAddress address,
      int nodeId,
      SimulatedProcess process,
      IntFunction<Acceptor> acceptorsByLoop) {
    List<Listener> candidates = listeners.computeIfAbsent(address, _ -> new ArrayList<>());
    candidates.removeIf(listener -> !listener.process.isRunning());
    candidates.add(new Listener(process, nodeId, acceptorsByLoop));
    if (nodeId != 0) {
      addressesByNodeId.put(nodeId, address);
    }
  }

  /** An address gets another id if its node is removed and joins again, but an id never moves. */
  private boolean isNodeAt(int nodeId, Listener listener, NodeAddress address) {
    return (listener.nodeId == 0 || listener.nodeId == nodeId)
        && addressesByNodeId.computeIfAbsent(nodeId, _ -> address).equals(address);
  }

  public Connector createConnector(SimulatedEventLoop loop) {
    return (address, handshake, listener) -> {
      SimulatedConnection connection =
          new SimulatedConnection(this, loop, handshake.purpose(), true);
      connection.setListener(listener);
      long deadlineNanos = scheduler.getNowNanos() + CONNECT_TIMEOUT_NANOS;
      scheduler.schedule(
          scheduler.drawLatencyNanos(random, 3 * latencyNanos),
          () -> establishConnection(connection, address, handshake, deadlineNanos));
      return connection;
    };
  }

  /** Closes the connections of {@code process} when it stops, unless its machine lost power. */
  public void attachProcess(SimulatedProcess process) {
    process.addStopListener(
        () ->
            List.copyOf(openConnections).stream()
                .filter(connection -> connection.getLoop().getProcess().equals(process))
                .forEach(SimulatedConnection::close));
  }

  /** {@code observer} sees each frame when it is sent, before any fault or rule applies. */
  public void addObserver(Consumer<Frame> observer) {
    observers.add(observer);
  }

  /** Holds each frame that matches {@code predicate} when it is sent. */
  public FrameRule holdFrames(Predicate<Frame> predicate) {
    FrameRule rule = new FrameRule(predicate);
    rules.removeIf(FrameRule::isRemoved);
    rules.add(rule);
    return rule;
  }

  public void setFrameFaults(FrameFaults faults) {
    frameFaults = faults;
  }

  public void addPartition(Partition partition) {
    partitions.add(partition);
  }

  public void removePartition(Partition partition) {
    partitions.remove(partition);
  }

  /** Resets every connection that ends at {@code machine}. */
  public void resetConnections(Machine machine) {
    List.copyOf(openConnections).stream()
        .filter(connection -> connection.getMachine().equals(machine))
        .forEach(SimulatedConnection::reset);
  }

  /**
   * Lets new connections to {@code machine} time out, except those of {@code allowedSources}. It
   * can still open its own.
   */
  public void blockInboundConnections(Machine machine, Machine... allowedSources) {
    allowedSourcesByTarget.put(machine, List.of(allowedSources));
  }

  /** Makes the address of {@code machine} resolve only to other machines from now on. */
  public void withdrawAddress(Machine machine) {
    listeners
        .values()
        .forEach(
            candidates ->
                candidates.removeIf(
                    listener ->
                        candidates.size() > 1 && listener.process.getMachine().equals(machine)));
  }

  /** An address that two machines claim resolves to either, as it does with cached DNS records. */
  private @Nullable Listener resolveAddress(NodeAddress address) {
    List<Listener> candidates = listeners.get(address);
    if (candidates == null) {
      return null;
    }
    List<Listener> running =
        candidates.stream().filter(listener -> listener.process.isRunning()).toList();
    return switch (running.size()) {
      case 0 -> candidates.getLast();
      case 1 -> running.getFirst();
      default -> Draws.drawElement(random, running);
    };
  }

  private void establishConnection(
      SimulatedConnection connection,
      NodeAddress address,
      Handshake handshake,
      long deadlineNanos) {
    if (connection.isClosed()) {
      return;
    }
    Listener listener = resolveAddress(address);
    Machine source = connection.getMachine();
    Machine target = listener == null ? source : listener.process.getMachine();
    List<Machine> allowedSources = allowedSourcesByTarget.get(target);
    if (!target.isPowered()
        || (allowedSources != null && !allowedSources.contains(source))
        || findPartition(source, target) != null
        || findPartition(target, source) != null) {
      if (scheduler.getNowNanos() >= deadlineNanos) {
        connection.failConnection("connect timed out", false);
      } else {
        scheduler.schedule(
            drawRetransmitDelayNanos(),
            () -> establishConnection(connection, address, handshake, deadlineNanos));
      }
      return;
    }
    if (listener == null || !listener.process.isRunning()) {
      connection.failConnection("connection refused", false);
      return;
    }
    int endpoint = handshake.targetEndpoint();
    if (endpoint != Endpoints.NONE && !isNodeAt(Endpoints.getNodeId(endpoint), listener, address)) {
      throw new SimulationFailure(
          "%s connected to %s for %s"
              .formatted(source, address, Endpoints.formatEndpoint(endpoint)));
    }
    int loopIndex = Endpoints.getLoopIndex(endpoint);
    if (loopIndex >= listener.process.getLoops().size()) {
      connection.failConnection("the node has no loop " + loopIndex, true);
      return;
    }
    SimulatedEventLoop loop = listener.process.getLoops().get(loopIndex);
    SimulatedConnection accepted = new SimulatedConnection(this, loop, handshake.purpose(), false);
    connection.connectTo(accepted);
    loop.handleInput(
        () -> {
          try {
            accepted.setListener(
                listener.acceptorsByLoop.apply(loopIndex).accept(handshake, accepted));
          } catch (ConnectionRefusedException refusal) {
            accepted.closeWithReason(String.valueOf(refusal.getMessage()), true);
          }
        });
  }

  void transmitFrame(Frame frame, SimulatedConnection sender) {
    Trace trace = scheduler.getTrace();
    trace.addToHash(Arrays.hashCode(frame.bytes()));
    trace.printLine(() -> "send " + sender + " " + frame);
    for (Consumer<Frame> observer : observers) {
      observer.accept(frame);
    }
    for (FrameRule rule : rules) {
      if (rule.takeFrame(frame, sender)) {
        trace.printLine(() -> "held " + sender + " " + frame);
        return;
      }
    }
    if (Draws.drawChance(random, frameFaults.duplicateProbability())) {
      trace.recordEvent("network.duplicated_frame", sender);
      sendDelayed(frame, sender);
    }
    if (Draws.drawChance(random, frameFaults.lossProbability())) {
      trace.recordEvent("network.lost_frame", sender);
    } else if (Draws.drawChance(random, frameFaults.delayProbability())) {
      trace.recordEvent("network.reordered_frame", sender);
      sendDelayed(frame, sender);
    } else {
      sender.enqueueFrame(frame);
    }
    if (Draws.drawChance(random, frameFaults.resetProbability())) {
      trace.recordEvent("network.connection_reset", sender);
      scheduler.schedule(scheduler.drawLatencyNanos(random, latencyNanos), sender::reset);
    }
  }

  private void sendDelayed(Frame frame, SimulatedConnection sender) {
    long delayNanos =
        Draws.drawLogUniform(
            random,
            Math.min(latencyNanos, frameFaults.maxDelayNanos()),
            frameFaults.maxDelayNanos());
    scheduler.schedule(delayNanos, () -> sender.enqueueFrame(frame));
  }

  @Nullable Partition findPartition(Machine source, Machine target) {
    for (Partition partition : partitions) {
      if (partition.blocksLink(source, target)) {
        return partition;
      }
    }
    return null;
  }

  long drawLatencyNanos(Machine source, Machine target) {
    return scheduler.drawLatencyNanos(
        random,
        source.equals(target)
            ? latencyNanos / 10
            : latencyNanos
                + source.getNetworkDelayNanos()
                + target.getNetworkDelayNanos()
                + source.getOneWayDelayNanos(target));
  }

  long drawRetransmitDelayNanos() {
    return Draws.drawDuration(random, 10, 200).toNanos();
  }

  /** Returns the listeners of the open connections of {@code process}. */
  public List<ConnectionListener> listConnectionListeners(SimulatedProcess process) {
    return openConnections.stream()
        .filter(connection -> connection.getLoop().getProcess().equals(process))
        .map(SimulatedConnection::findListener)
        .filter(Objects::nonNull)
        .toList();
  }

  Set<SimulatedConnection> getOpenConnections() {
    return openConnections;
  }

  long allocateSessionId() {
    return ++lastSessionId;
  }
}
