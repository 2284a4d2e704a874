package io.intervalkv.bench.network;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The delay and the state of each directed link of a proxied cluster. A link connects two node
 * numbers, or one and {@link #CLIENTS}. A blocked link holds its bytes and closes no socket, as TCP
 * does while packets are lost. Thread-safe.
 */
public final class NetworkConditions {
  /** Stands for all clients, and for nodes that ask for their cluster. */
  public static final int CLIENTS = 0;

  /** One direction between two node numbers. */
  record Link(int source, int target) {}

  private final int nodeCount;
  private final Set<Link> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Map<Link, Duration> linkDelays = new ConcurrentHashMap<>();
  private volatile long baseDelayNanos;

  NetworkConditions(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** Adds half of {@code roundTrip} to every link. */
  public void setRoundTrip(Duration roundTrip) {
    baseDelayNanos = roundTrip.toNanos() / 2;
  }

  /** Adds {@code delay} to everything that one node sends. */
  public void setSendDelay(int nodeNumber, Duration delay) {
    IntStream.rangeClosed(CLIENTS, nodeCount)
        .forEach(other -> linkDelays.put(new Link(nodeNumber, other), delay));
  }

  /** Adds {@code delay} to everything that one node receives from the other nodes. */
  public void setDelayFromPeers(int nodeNumber, Duration delay) {
    IntStream.rangeClosed(1, nodeCount)
        .forEach(other -> linkDelays.put(new Link(other, nodeNumber), delay));
  }

  /** Holds the bytes from {@code source} to {@code target}. */
  public void blockLink(int source, int target) {
    if (source != target) {
      blockedLinks.add(new Link(source, target));
    }
  }

  /** Holds everything that a node sends, to nodes and clients. */
  public void blockOutbound(int nodeNumber) {
    IntStream.rangeClosed(CLIENTS, nodeCount).forEach(other -> blockLink(nodeNumber, other));
  }

  /** Holds everything that nodes and clients send to a node. */
  public void blockInbound(int nodeNumber) {
    IntStream.rangeClosed(CLIENTS, nodeCount).forEach(other -> blockLink(other, nodeNumber));
  }

  /** Cuts a node off from all nodes and clients. */
  public void isolateNode(int nodeNumber) {
    blockOutbound(nodeNumber);
    blockInbound(nodeNumber);
  }

  /** Cuts a node off from the other nodes. Clients still reach it. */
  public void isolateFromPeers(int nodeNumber) {
    for (int other = 1; other <= nodeCount; other++) {
      blockLink(nodeNumber, other);
      blockLink(other, nodeNumber);
    }
  }

  /**
   * Unblocks all links, which then deliver their bytes, and removes their own delays. The round
   * trip stays.
   */
  public void healLinks() {
    blockedLinks.clear();
    linkDelays.clear();
  }

  boolean isBlocked(Link link) {
    return blockedLinks.contains(link);
  }

  long getDelayNanos(Link link) {
    return link.source() == link.target()
        ? 0
        : baseDelayNanos + linkDelays.getOrDefault(link, Duration.ZERO).toNanos();
  }
}
