package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends the polls of an unformatted node, and keeps the reports of the current round. The founder
 * polls all initial nodes, and a joining node all its contacts. Each other node polls its parent in
 * a tree below the founder, and a few nodes in rotation.
 */
final class PollSchedule {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int TREE_CHILD_COUNT = 16;
  private static final int ROTATING_NODE_COUNT = 3;
  private static final long ROTATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The size of a report grows with the node count. */
  private static final long POLL_INTERVAL_PER_ADDRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int MAX_DISCOVERED_NODE_COUNT = 4;

  private final EventLoop loop;
  private final NodeInfo localNode;
  private final Function<NodeAddress, PolledNode> nodeFactory;
  private final List<PolledNode> polledNodes = new ArrayList<>();

  /** The initial nodes that are not polled at present, in the order of their turns. */
  private final Deque<NodeAddress> waitingAddresses = new ArrayDeque<>();

  /** The polled members that are not configured contacts, oldest first. */
  private final Deque<PolledNode> discoveredNodes = new ArrayDeque<>();

  private long nextRotationNanos;
  private long roundId;

  PollSchedule(EventLoop loop, NodeInfo localNode, Function<NodeAddress, PolledNode> nodeFactory) {
    this.loop = loop;
    this.localNode = localNode;
    this.nodeFactory = nodeFactory;
  }

  List<PolledNode> getPolledNodes() {
    return polledNodes;
  }

  void selectNodes(ClusterSource source) {
    startRound();
    List<NodeAddress> addresses = new ArrayList<>(source.contacts());
    addresses.removeIf(localNode.address()::equals);
    if (source instanceof ClusterSource.Join || localNode.nodeId() == Founder.NODE_ID) {
      addresses.forEach(this::addNode);
      return;
    }
    addNode(addresses.remove((localNode.nodeId() - 2) / TREE_CHILD_COUNT));
    Collections.shuffle(addresses, loop.getRandom());
    waitingAddresses.addAll(addresses);
    while (polledNodes.size() <= ROTATING_NODE_COUNT && !waitingAddresses.isEmpty()) {
      addNode(waitingAddresses.remove());
    }
    nextRotationNanos = loop.getMonotonicNanos() + ROTATING_NODE_COUNT * ROTATION_INTERVAL_NANOS;
  }

  /** Also polls {@code address}, in place of the oldest such node if there are too many. */
  void addDiscoveredNode(NodeAddress address) {
    if (discoveredNodes.stream().anyMatch(node -> node.address.equals(address))) {
      return;
    }
    if (discoveredNodes.size() == MAX_DISCOVERED_NODE_COUNT) {
      discoveredNodes.remove().connection.close();
    }
    discoveredNodes.add(nodeFactory.apply(address));
  }

  /** Discards all reports, including those in flight. */
  void startRound() {
    roundId = loop.getRandom().nextLong();
    streamNodes().forEach(node -> node.roundReport = null);
  }

  void sendPolls() {
    FormationPoll poll = new FormationPoll(roundId, localNode.address());
    streamNodes().forEach(node -> node.connection.sendPoll(poll));
  }

  /** Keeps {@code report} and returns true if it belongs to the current round. */
  boolean recordReport(PolledNode sender, FormationReport report) {
    if (report.roundId() != roundId) {
      return false;
    }
    sender.roundReport = report;
    return true;
  }

  String describeWaitReasons() {
    return streamNodes()
        .filter(node -> node.waitReason != null)
        .map(node -> node.address + " (" + node.waitReason + ")")
        .collect(Collectors.joining(", "));
  }

  private Stream<PolledNode> streamNodes() {
    return Stream.concat(polledNodes.stream(), discoveredNodes.stream());
  }

  /** Replaces the oldest polled node after the parent, so that any holder of a cluster is found. */
  void rotateNodesIfDue() {
    if (waitingAddresses.isEmpty() || loop.getMonotonicNanos() < nextRotationNanos) {
      return;
    }
    nextRotationNanos = loop.getMonotonicNanos() + ROTATION_INTERVAL_NANOS;
    PolledNode oldest = polledNodes.remove(1);
    oldest.connection.close();
    waitingAddresses.add(oldest.address);
    addNode(waitingAddresses.remove());
  }

  long computeIntervalNanos() {
    int addressCount = 1 + polledNodes.size() + waitingAddresses.size();
    long intervalNanos =
        Math.max(
            polledNodes.size() * POLL_INTERVAL_PER_NODE_NANOS,
            addressCount * POLL_INTERVAL_PER_ADDRESS_NANOS);
    return Math.max(MIN_POLL_INTERVAL_NANOS, intervalNanos);
  }

  void disconnectNodes() {
    streamNodes().forEach(node -> node.connection.close());
    discoveredNodes.clear();
    polledNodes.clear();
  }

  private void addNode(NodeAddress address) {
    polledNodes.add(nodeFactory.apply(address));
  }
}
