package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks that the other seeds belong to the cluster of the first one that has answered. A silent
 * seed delays the result only briefly; if it reports another cluster later, the session fails.
 */
final class SeedComparison implements RequestChannel.Listener {
  /** Bounds the connections for a long connect string. Seeds outside the map are always asked. */
  private static final int MAX_MEMBER_COUNT = 8;

  /** The wait for silent seeds if more seeds than those have agreed, and otherwise. */
  private static final long MINORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LATE_REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final NodeAddress firstSeed;
  private final ClusterMap map;
  private final Runnable onAgreement;
  private final Consumer<String> onMismatch;
  private final List<RequestChannel> silentChannels = new ArrayList<>();
  private final List<EventLoop.Timer> timers = new ArrayList<>();
  private int agreementCount = 1;
  private boolean isMinorityTimedOut;
  private boolean hasResult;

  /** Each callback runs at most once, after {@link #start}. {@code onMismatch} can run second. */
  SeedComparison(
      EventLoop loop,
      NodeAddress firstSeed,
      ClusterMap map,
      Runnable onAgreement,
      Consumer<String> onMismatch) {
    this.loop = loop;
    this.firstSeed = firstSeed;
    this.map = map;
    this.onAgreement = onAgreement;
    this.onMismatch = onMismatch;
  }

  void start(Connector connector, List<NodeAddress> seeds, long maxWaitNanos) {
    for (NodeAddress seed : selectSeeds(seeds)) {
      RequestChannel channel =
          new RequestChannel(loop, connector, seed, InitialMapLoader.HANDSHAKE, this);
      silentChannels.add(channel);
      channel.trySend(ClusterMapRefresher.MAP_REQUEST, loop.getMonotonicNanos());
    }
    timers.add(
        loop.schedule(
            MINORITY_TIMEOUT_NANOS,
            () -> {
              isMinorityTimedOut = true;
              checkAgreement();
            }));
    timers.add(
        loop.schedule(Math.min(MAJORITY_TIMEOUT_NANOS, maxWaitNanos), this::reportAgreement));
    timers.add(loop.schedule(LATE_REPLY_TIMEOUT_NANOS, this::close));
    checkAgreement();
  }

  private List<NodeAddress> selectSeeds(List<NodeAddress> seeds) {
    List<NodeAddress> otherSeeds = new ArrayList<>(new LinkedHashSet<>(seeds));
    // The first seed is a random one, so clients ask different members.
    Collections.rotate(otherSeeds, -otherSeeds.indexOf(firstSeed));
    otherSeeds.remove(firstSeed);
    Set<NodeAddress> members =
        map.getNodes().stream().map(NodeInfo::address).collect(Collectors.toSet());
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
    if (frame.reply() instanceof Reply.MapReply reply) {
      if (reply.map().getClusterId() != map.getClusterId()) {
        reportMismatch(channel.getAddress(), reply.map().getClusterId());
        return;
      }
      agreementCount++;
    }
    channel.close();
    handleClose(channel);
  }

  @Override
  public void handleClose(RequestChannel channel) {
    silentChannels.remove(channel);
    checkAgreement();
  }

  private void checkAgreement() {
    if (silentChannels.isEmpty()) {
      close();
      reportAgreement();
    } else if (isMinorityTimedOut && silentChannels.size() < agreementCount) {
      reportAgreement();
    }
  }

  private void reportAgreement() {
    if (!hasResult) {
      hasResult = true;
      onAgreement.run();
    }
  }

  private void reportMismatch(NodeAddress seed, long clusterId) {
    close();
    String message =
        "%s belongs to cluster %016x, but %s to cluster %016x. Stop the wrong cluster, or add ?cluster-id=ID to the connect string"
            .formatted(firstSeed, map.getClusterId(), seed, clusterId);
    hasResult = true;
    onMismatch.accept(message);
  }

  void close() {
    timers.forEach(EventLoop.Timer::cancel);
    silentChannels.forEach(RequestChannel::close);
  }
}
