package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.transport.Handshake;
import io.netty.channel.Channel;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts the open channels of one listener against its {@link ConnectionLimits}. Thread-safe. */
final class ConnectionBudget {
  enum Kind {
    APPLICATION,
    ADMINISTRATOR,
    NODE_REQUESTS,
    PEER,
    /** Includes the refused channels that are not closed yet. */
    HANDSHAKE
  }

  /** Of each kind. A connection takes a tenth of the heap of a socket, and no descriptor. */
  static final int MIN_CONNECTION_LIMIT = 32_768;

  private static final int CONNECTIONS_PER_SOCKET = 8;

  private final Map<Kind, Integer> connectionCountsByKind = new EnumMap<>(Kind.class);
  private final ConnectionLimits limits;
  private final Map<Kind, Set<Channel>> channelsByKind = new EnumMap<>(Kind.class);
  private long refusalCount;

  ConnectionBudget(ConnectionLimits limits) {
    this.limits = limits;
    for (Kind kind : Kind.values()) {
      channelsByKind.put(kind, new LinkedHashSet<>());
    }
  }

  /**
   * Counts a new channel until it closes. Its sender is unknown, so it is never refused: sockets
   * that send nothing would then exclude the peers.
   *
   * @return the oldest unfinished handshake if the caller must close it, and otherwise null
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The close future cannot fail.
  synchronized @Nullable Channel addHandshake(Channel channel) {
    Set<Channel> handshakes = getChannels(Kind.HANDSHAKE);
    Channel evicted = hasCapacity(Kind.HANDSHAKE) ? null : handshakes.iterator().next();
    if (evicted != null) {
      handshakes.remove(evicted);
      refusalCount++;
    }
    handshakes.add(channel);
    channel.closeFuture().addListener(ignored -> removeChannel(channel));
    return evicted;
  }

  /** Counts {@code channel} by its handshake, and returns null, or returns why it is refused. */
  synchronized @Nullable String admitChannel(
      Channel channel, Handshake handshake, AccessRole peerRole) {
    if (!getChannels(Kind.HANDSHAKE).remove(channel)) {
      return describeEviction();
    }
    Kind kind = classifyHandshake(handshake, peerRole);
    if (hasCapacity(kind)) {
      getChannels(kind).add(channel);
      return null;
    }
    getChannels(Kind.HANDSHAKE).add(channel);
    refusalCount++;
    return "the node is at its limit of %d client connections; close unused sessions, or raise the node's limit on open files and its --memory-mib"
        .formatted(limits.sharedCount());
  }

  /**
   * Counts a connection within a socket of {@code kind}, and returns null, or returns why it is
   * refused.
   */
  synchronized @Nullable String admitConnection(Kind kind) {
    long maxCount =
        Math.max(MIN_CONNECTION_LIMIT, (long) CONNECTIONS_PER_SOCKET * limits.sharedCount());
    if (connectionCountsByKind.getOrDefault(kind, 0) >= maxCount) {
      refusalCount++;
      return "the listener is at its limit of %d streams within client connections; close unused sessions"
          .formatted(maxCount);
    }
    connectionCountsByKind.merge(kind, 1, Integer::sum);
    return null;
  }

  synchronized void removeConnection(Kind kind) {
    connectionCountsByKind.merge(kind, -1, Integer::sum);
  }

  static String describeEviction() {
    return "the node has too many unfinished handshakes";
  }

  /** Returns the used part of {@link ConnectionLimits#sharedCount}. */
  synchronized int getSharedCount() {
    int sharedCount = 0;
    for (Kind kind : Kind.values()) {
      sharedCount += Math.max(0, getChannels(kind).size() - getReservedCount(kind));
    }
    return sharedCount;
  }

  synchronized long getRefusalCount() {
    return refusalCount;
  }

  private synchronized void removeChannel(Channel channel) {
    channelsByKind.values().forEach(channels -> channels.remove(channel));
  }

  private boolean hasCapacity(Kind kind) {
    return getChannels(kind).size() < getReservedCount(kind)
        || getSharedCount() < limits.sharedCount();
  }

  private int getReservedCount(Kind kind) {
    return kind == Kind.APPLICATION ? 0 : limits.reservedCount();
  }

  private Set<Channel> getChannels(Kind kind) {
    return Objects.requireNonNull(channelsByKind.get(kind));
  }

  static Kind classifyHandshake(Handshake handshake, AccessRole peerRole) {
    if (peerRole == AccessRole.NODE && handshake.purpose() != Handshake.Purpose.REQUESTS) {
      return Kind.PEER;
    }
    if (peerRole == AccessRole.NODE && handshake.sourceEndpoint() != Endpoints.NONE) {
      return Kind.NODE_REQUESTS;
    }
    return handshake.isAdministrative() && peerRole.includesRole(AccessRole.ADMINISTRATOR)
        ? Kind.ADMINISTRATOR
        : Kind.APPLICATION;
  }
}
