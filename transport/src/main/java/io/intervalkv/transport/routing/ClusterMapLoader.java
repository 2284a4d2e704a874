package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks one address after another for the cluster map, until one answers for the cluster that a
 * {@link ClusterSelector} selects.
 */
final class ClusterMapLoader implements RequestChannel.Listener {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_UNDELAYED_COUNT = 8;

  /** The first reply takes up to five round trips, each of which has the handshake's timeout. */
  private static final long MAX_REPLY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

  interface MapHandler {
    void handleMap(NodeAddress sender, Reply.MapReply reply, long serverMicros);

    /**
     * Reports a failure that a retry is unlikely to remove. Without an expected cluster id, it can
     * follow the map, if a request that was in flight finds a second cluster.
     */
    default void handleFailure(ConnectFailureHandler.Reason reason) {}
  }

  private final EventLoop loop;
  private final MapHandler handler;
  private final List<RequestChannel> channels = new ArrayList<>();
  private final Map<NodeAddress, String> failuresByAddress = new HashMap<>();
  private final Set<RequestChannel> repliedChannels = new LinkedHashSet<>();
  private final ClusterSelector selector;
  private final long expectedClusterId;
  private final long startNanos;
  private int channelIndex;
  private long requestCount;
  private boolean hasMap;
  private long mapDelayNanos;
  private EventLoop.@Nullable Timer timer;

  /**
   * @param expectedClusterId 0 if {@code addresses} alone name the cluster
   */
  ClusterMapLoader(
      EventLoop loop,
      Connector connector,
      List<NodeAddress> addresses,
      Handshake handshake,
      long expectedClusterId,
      MapHandler handler) {
    this.loop = loop;
    this.handler = handler;
    this.expectedClusterId = expectedClusterId;
    this.selector = new ClusterSelector(connector, addresses, expectedClusterId);
    this.startNanos = loop.getMonotonicNanos();
    for (NodeAddress address : addresses) {
      channels.add(new RequestChannel(loop, connector, address, handshake, this));
    }
    this.channelIndex = loop.getRandom().nextInt(channels.size());
  }

  ClusterSelector getSelector() {
    return selector;
  }

  /** Returns how long the connection that has delivered the latest map took for its first reply. */
  long getMapDelayNanos() {
    return mapDelayNanos;
  }

  /** Without an expected cluster id, asks several addresses at once, to find a second cluster. */
  void sendFirstRequests() {
    while (expectedClusterId == 0
        && requestCount + 1 < Math.min(channels.size(), MAX_UNDELAYED_COUNT)) {
      askNextAddress();
    }
    sendNextRequest();
  }

  /** Asks the next address, and keeps waiting for the earlier ones. */
  void sendNextRequest() {
    long nowNanos = loop.getMonotonicNanos();
    askNextAddress();
    long intervalNanos =
        Math.min(MIN_INTERVAL_NANOS + (nowNanos - startNanos) / 4, MAX_INTERVAL_NANOS);
    timer = loop.schedule(intervalNanos, this::sendNextRequest);
  }

  private void askNextAddress() {
    requestCount++;
    channelIndex = (channelIndex + 1) % channels.size();
    requestMap(channels.get(channelIndex));
  }

  private void requestMap(RequestChannel channel) {
    channel.trySend(ClusterMapRefresher.MAP_REQUEST, loop.getMonotonicNanos());
    channel.awaitRepliesUntil(loop.getMonotonicNanos() + MAX_REPLY_DELAY_NANOS);
  }

  String describeErrors() {
    return channels.stream()
        .map(
            channel ->
                channel.getAddress()
                    + ": "
                    + Objects.requireNonNullElse(
                        channel.getLastError(),
                        failuresByAddress.getOrDefault(channel.getAddress(), "no reply")))
        .collect(Collectors.joining("; "));
  }

  void close() {
    cancelTimer();
    channels.forEach(RequestChannel::close);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public void handleReply(RequestChannel channel, ReplyFrame frame) {
    repliedChannels.add(channel);
    if (hasMap) {
      channel.close();
    }
    if (frame.reply() instanceof Reply.MapReply reply) {
      mapDelayNanos = channel.firstReplyDelayNanos;
      handleMapReply(channel.getAddress(), reply, frame.serverMicros());
    } else if (frame.reply() instanceof Reply.Failure failure) {
      failuresByAddress.put(channel.getAddress(), failure.message());
      if (failure.code() == ErrorCode.PERMISSION_DENIED && !hasMap) {
        handler.handleFailure(ConnectFailureHandler.Reason.AUTHENTICATION);
      }
    }
  }

  private void handleMapReply(NodeAddress sender, Reply.MapReply reply, long serverMicros) {
    long clusterId = reply.map().getClusterId();
    boolean isFirstAnswer = selector.listAnsweringClusterIds().isEmpty();
    selector.recordAnswer(sender, reply.map());
    if (expectedClusterId != 0 && clusterId != expectedClusterId) {
      failuresByAddress.put(
          sender,
          "the node belongs to cluster %016x, not to cluster %016x"
              .formatted(clusterId, expectedClusterId));
    }
    if (selector.findConflict() != null) {
      handler.handleFailure(ConnectFailureHandler.Reason.CLUSTER_MISMATCH);
    } else if (!hasMap && selector.findClusterId() == clusterId) {
      hasMap = true;
      cancelTimer();
      // Without an expected cluster id, the requests in flight may still find a second cluster.
      (expectedClusterId == 0 ? repliedChannels : channels).forEach(RequestChannel::close);
      handler.handleMap(sender, reply, serverMicros);
    } else if (isFirstAnswer && expectedClusterId == 0) {
      List<NodeAddress> unverifiedAddresses = selector.listUnverifiedAddresses();
      channels.stream()
          .filter(channel -> unverifiedAddresses.contains(channel.getAddress()))
          .forEach(this::requestMap);
    }
  }

  @Override
  public void handleClose(RequestChannel channel) {
    if (hasMap) {
      return;
    }
    // Only the first requests skip the delay, so that addresses that all refuse are asked slowly.
    if (requestCount < Math.min(channels.size(), MAX_UNDELAYED_COUNT)
        && timer != null
        && channel == channels.get(channelIndex)) {
      timer.cancel();
      sendNextRequest();
    }
    if (channels.stream().anyMatch(RequestChannel::hasFailedAuthentication)
        && channels.stream().allMatch(other -> other.getLastError() != null)) {
      handler.handleFailure(ConnectFailureHandler.Reason.AUTHENTICATION);
    }
  }
}
