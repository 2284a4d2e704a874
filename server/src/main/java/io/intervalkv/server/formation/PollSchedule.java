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

/**
 * Selects the nodes that an unformatted node polls, and the interval. The founder polls all initial
 * nodes, and a joining node all its contacts. Each other node polls its parent in a tree below the
 * founder, and a few nodes in rotation.
 */
final class PollSchedule {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long POLL_INTERVAL_PER_NODE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int TREE_CHILD_COUNT = 16;
  private static final int ROTATING_NODE_COUNT = 3;
  private static final long ROTATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The size of a report grows with the node count. */
  private static final long POLL_INTERVAL_PER_ADDRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final Function<NodeAddress, PolledNode> nodeFactory;
  private final List<PolledNode> polledNodes = new ArrayList<>();

  /** The initial nodes that are not polled at present, in the order of their turns. */
  private final Deque<NodeAddress> waitingAddresses = new ArrayDeque<>();

  private long nextRotationNanos;

  PollSchedule(EventLoop loop, Function<NodeAddress, PolledNode> nodeFactory) {
    this.loop = loop;
    this.nodeFactory = nodeFactory;
  }

  List<PolledNode> getPolledNodes() {
    return polledNodes;
  }

  void selectNodes(ClusterSource source, NodeInfo localNode) {
    List<NodeAddress> addresses = new ArrayList<>(source.contacts());
    addresses.removeIf(localNode.address()::equals);
    if (source instanceof ClusterSource.Join
        || localNode.nodeId() == ClusterFormation.FOUNDER_NODE_ID) {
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

  /** Replaces the oldest polled node after the parent, so that any holder of a cluster is found. */
  void rotateNodesIfDue() {
    if (waitingAddresses.isEmpty() || loop.getMonotonicNanos() < nextRotationNanos) {
      return;
    }
    nextRotationNanos = loop.getMonotonicNanos() + ROTATION_INTERVAL_NANOS;
    PolledNode oldest = polledNodes.remove(1);
    oldest.disconnect();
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
    polledNodes.forEach(PolledNode::disconnect);
    polledNodes.clear();
  }

  private void addNode(NodeAddress address) {
    polledNodes.add(nodeFactory.apply(address));
  }
}
