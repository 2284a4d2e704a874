package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.routing.ConnectFailureHandler.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that the other seeds belong to the cluster of the first one that has answered. A silent
 * seed delays the result only briefly; if it reports another cluster later, the session fails. But
 * silent seeds that cannot be nodes of this cluster must be fewer than the agreeing ones: otherwise
 * the session could commit to the wrong one of two clusters.
 */
final class SeedComparison implements RequestChannel.Listener {
  /** Bounds the connections for a long connect string. Seeds outside the map are always asked. */
  private static final int MAX_MEMBER_COUNT = 8;

  /** The wait for silent seeds if more seeds than those have agreed, and otherwise. */
  private static final long MINORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LATE_REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final NodeAddress firstSeed;
  private final ClusterMap map;
  private final Runnable onAgreement;
  private final ConnectFailureHandler failureHandler;
  private final Set<NodeAddress> members;
  private final List<RequestChannel> silentChannels = new ArrayList<>();

  /** Of silent seeds and of this cluster's nodes, the same address with an IP address as host. */
  private final Map<NodeAddress, NodeAddress> resolvedAddresses = new HashMap<>();

  private final List<EventLoop.Timer> timers = new ArrayList<>();
  private int agreementCount = 1;

  private boolean isMinorityTimedOut;
  private boolean isMajorityTimedOut;
  private boolean hasResult;

  /** Each callback runs at most once, after {@link #start}. A mismatch can follow the agreement. */
  SeedComparison(
      EventLoop loop,
      NodeAddress firstSeed,
      ClusterMap map,
      Runnable onAgreement,
      ConnectFailureHandler failureHandler) {
    this.loop = loop;
    this.firstSeed = firstSeed;
    this.map = map;
    this.onAgreement = onAgreement;
    this.failureHandler = failureHandler;
    this.members = map.getNodes().stream().map(NodeInfo::address).collect(Collectors.toSet());
  }

  void start(Connector connector, List<NodeAddress> seeds, long maxWaitNanos) {
    selectSeeds(seeds).forEach(seed -> silentChannels.add(requestMap(connector, seed)));
    timers.add(
        loop.schedule(
            MINORITY_TIMEOUT_NANOS,
            () -> {
              isMinorityTimedOut = true;
              checkAgreement();
              if (!hasResult && listUnknownSeeds().size() >= agreementCount) {
                resolveHosts(connector);
              }
            }));
    timers.add(
        loop.schedule(
            Math.min(MAJORITY_TIMEOUT_NANOS, maxWaitNanos),
            () -> {
              isMajorityTimedOut = true;
              repeatRequests(loop.getMonotonicNanos() + maxWaitNanos - MAJORITY_TIMEOUT_NANOS);
            }));
    checkAgreement();
  }

  /** A silent seed may be another name of a node. Only name resolution can show that. */
  private void resolveHosts(Connector connector) {
    List<NodeAddress> seeds = listUnknownSeeds();
    Stream<NodeAddress> candidates =
        streamNodeAddresses()
            .filter(address -> seeds.stream().anyMatch(seed -> seed.port() == address.port()));
    Stream.concat(seeds.stream(), candidates)
        .filter(address -> !address.isUnixSocket())
        .forEach(
            address ->
                connector.resolveHost(
                    address,
                    ipAddress ->
                        resolvedAddresses.put(
                            address, new NodeAddress(ipAddress, address.port()))));
  }

  private Stream<NodeAddress> streamNodeAddresses() {
    return Stream.concat(
        map.getNodes().stream().map(NodeInfo::address), map.getRemovedAddresses().stream());
  }

  private RequestChannel requestMap(Connector connector, NodeAddress address) {
    RequestChannel channel =
        new RequestChannel(loop, connector, address, InitialMapLoader.HANDSHAKE, this);
    channel.trySend(ClusterMapRefresher.MAP_REQUEST, loop.getMonotonicNanos());
    return channel;
  }

  /** Asks the silent seeds again, whose connections time out, until there is a result. */
  private void repeatRequests(long deadlineNanos) {
    checkAgreement();
    if (hasResult) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= deadlineNanos) {
      reportFailure(
          Reason.UNVERIFIED_CLUSTER,
          "%s belongs to cluster %016x, but the silent addresses %s are no members of it, and may belong to another cluster. Correct the connect string, or add ?cluster-id=ID to it"
              .formatted(firstSeed, map.getClusterId(), listUnknownSeeds()));
      return;
    }
    silentChannels.forEach(channel -> channel.trySend(ClusterMapRefresher.MAP_REQUEST, nowNanos));
    timers.add(
        loop.schedule(
            Math.min(RESEND_INTERVAL_NANOS, deadlineNanos - nowNanos),
            () -> repeatRequests(deadlineNanos)));
  }

  /** Returns the silent seeds that name neither a member nor a removed node of this cluster. */
  private List<NodeAddress> listUnknownSeeds() {
    Set<NodeAddress> nodeAddresses =
        streamNodeAddresses()
            .flatMap(address -> Stream.of(address, getResolvedAddress(address)))
            .collect(Collectors.toSet());
    return silentChannels.stream()
        .map(RequestChannel::getAddress)
        .filter(seed -> !nodeAddresses.contains(seed))
        .filter(seed -> !nodeAddresses.contains(getResolvedAddress(seed)))
        .toList();
  }

  private NodeAddress getResolvedAddress(NodeAddress address) {
    return resolvedAddresses.getOrDefault(address, address);
  }

  private List<NodeAddress> selectSeeds(List<NodeAddress> seeds) {
    List<NodeAddress> otherSeeds = new ArrayList<>(new LinkedHashSet<>(seeds));
    // The first seed is a random one, so clients ask different members.
    Collections.rotate(otherSeeds, -otherSeeds.indexOf(firstSeed));
    otherSeeds.remove(firstSeed);
    List<NodeAddress> selectedSeeds = new ArrayList<>();
    int memberCount = 0;
    for (NodeAddress seed : otherSeeds) {
      if (!members.contains(seed) || memberCount++ < MAX_MEMBER_COUNT) {
        selectedSeeds.add(seed);
      }
    }
    return selectedSeeds;
  }

  @Override
  public void handleReply(RequestChannel channel, ReplyFrame frame) {
    channel.close();
    if (frame.reply() instanceof Reply.MapReply reply) {
      long clusterId = reply.map().getClusterId();
      if (silentChannels.contains(channel)) {
        if (clusterId != map.getClusterId()) {
          reportFailure(
              Reason.CLUSTER_MISMATCH,
              "%s belongs to cluster %016x, but %s to cluster %016x. Stop the wrong cluster, or add ?cluster-id=ID to the connect string"
                  .formatted(firstSeed, map.getClusterId(), channel.getAddress(), clusterId));
          return;
        }
        agreementCount++;
      }
    }
    silentChannels.remove(channel);
    checkAgreement();
  }

  /** A stopped node closes the connection at once. A later close is the timeout of a silent one. */
  @Override
  public void handleClose(RequestChannel channel) {
    if (hasResult || !isMajorityTimedOut) {
      silentChannels.remove(channel);
      checkAgreement();
    }
  }

  private void checkAgreement() {
    if (silentChannels.isEmpty()) {
      close();
      reportAgreement();
    } else if (isMajorityTimedOut
        ? listUnknownSeeds().size() < agreementCount
        : isMinorityTimedOut && silentChannels.size() < agreementCount) {
      reportAgreement();
    }
  }

  private void reportAgreement() {
    if (!hasResult) {
      hasResult = true;
      if (!silentChannels.isEmpty()) {
        timers.add(loop.schedule(LATE_REPLY_TIMEOUT_NANOS, this::close));
      }
      onAgreement.run();
    }
  }

  private void reportFailure(Reason reason, String message) {
    close();
    hasResult = true;
    failureHandler.handleFailure(reason, message);
  }

  void close() {
    timers.forEach(EventLoop.Timer::cancel);
    silentChannels.forEach(RequestChannel::close);
  }
}
