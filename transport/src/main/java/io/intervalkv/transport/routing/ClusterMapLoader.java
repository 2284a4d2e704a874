package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks one address after another for the cluster map, until one answers. */
final class ClusterMapLoader implements RequestChannel.Listener {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_UNDELAYED_COUNT = 8;

  interface MapHandler {
    void handleMap(NodeAddress sender, Reply.MapReply reply, long serverMicros);

    /** Reports that all addresses have failed, for a reason that a retry is unlikely to remove. */
    default void handleFailure(ConnectFailureHandler.Reason reason) {}
  }

  private final EventLoop loop;
  private final MapHandler handler;
  private final List<RequestChannel> channels = new ArrayList<>();
  private final Map<NodeAddress, String> failuresByAddress = new HashMap<>();
  private final Set<NodeAddress> mismatchedAddresses = new HashSet<>();
  private final long expectedClusterId;
  private final long startNanos;
  private int channelIndex;
  private long requestCount;
  private EventLoop.@Nullable Timer timer;

  /**
   * @param expectedClusterId the maps of other clusters are ignored, unless it is 0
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
    this.startNanos = loop.getMonotonicNanos();
    for (NodeAddress address : addresses) {
      channels.add(new RequestChannel(loop, connector, address, handshake, this));
    }
    this.channelIndex = loop.getRandom().nextInt(channels.size());
  }

  /** Asks the next address, and keeps waiting for the earlier ones. */
  void sendNextRequest() {
    long nowNanos = loop.getMonotonicNanos();
    requestCount++;
    channelIndex = (channelIndex + 1) % channels.size();
    channels.get(channelIndex).trySend(ClusterMapRefresher.MAP_REQUEST, nowNanos);
    long intervalNanos =
        Math.min(MIN_INTERVAL_NANOS + (nowNanos - startNanos) / 4, MAX_INTERVAL_NANOS);
    timer = loop.schedule(intervalNanos, this::sendNextRequest);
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
    if (timer != null) {
      timer.cancel();
    }
    channels.forEach(RequestChannel::close);
  }

  @Override
  public void handleReply(RequestChannel channel, ReplyFrame frame) {
    if (frame.reply() instanceof Reply.MapReply reply) {
      if (expectedClusterId == 0 || reply.map().getClusterId() == expectedClusterId) {
        close();
        handler.handleMap(channel.getAddress(), reply, frame.serverMicros());
      } else {
        recordMismatch(channel.getAddress(), reply.map().getClusterId());
      }
    } else if (frame.reply() instanceof Reply.Failure failure) {
      failuresByAddress.put(channel.getAddress(), failure.message());
    }
  }

  private void recordMismatch(NodeAddress address, long clusterId) {
    failuresByAddress.put(
        address,
        "the node belongs to cluster %016x, not to cluster %016x"
            .formatted(clusterId, expectedClusterId));
    mismatchedAddresses.add(address);
    if (channels.stream().map(RequestChannel::getAddress).allMatch(mismatchedAddresses::contains)) {
      handler.handleFailure(ConnectFailureHandler.Reason.CLUSTER_MISMATCH);
    }
  }

  @Override
  public void handleClose(RequestChannel channel) {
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
