package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The channels of one router, one for each endpoint of its map that it has used. */
final class ChannelPool {
  /** Above the duration of any transaction: a leader resolves the votes of a closed connection. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final EventLoop loop;
  private final Connector connector;
  private final int sourceEndpoint;
  private final RequestChannel.Listener listener;
  private final Map<Integer, RequestChannel> channelsByEndpoint = new LinkedHashMap<>();

  ChannelPool(
      EventLoop loop, Connector connector, int sourceEndpoint, RequestChannel.Listener listener) {
    this.loop = loop;
    this.connector = connector;
    this.sourceEndpoint = sourceEndpoint;
    this.listener = listener;
  }

  /** Returns null if {@code map} does not contain {@code endpoint}. */
  @Nullable RequestChannel findChannel(ClusterMap map, int endpoint) {
    return findAddress(map, endpoint) == null ? null : getChannel(map, endpoint);
  }

  RequestChannel getChannel(ClusterMap map, int endpoint) {
    return channelsByEndpoint.computeIfAbsent(endpoint, target -> createChannel(map, target));
  }

  private RequestChannel createChannel(ClusterMap map, int target) {
    RequestChannel channel =
        new RequestChannel(
            loop,
            connector,
            map.getNode(Endpoints.getNodeId(target)).address(),
            new Handshake(Handshake.Purpose.REQUESTS, map.getClusterId(), sourceEndpoint, target),
            listener);
    // A client keeps its connections, so that its first request after a pause needs no handshake.
    if (sourceEndpoint != Endpoints.NONE) {
      // One recovery can open connections between all nodes. They must not all close at
      // once, so each pair of endpoints has a phase of its own.
      long pairSeed = (long) sourceEndpoint << Integer.SIZE | target;
      scheduleIdleCheck(channel, new SplittableRandom(pairSeed).nextLong(IDLE_TIMEOUT_NANOS));
    }
    return channel;
  }

  /** Disables the channels whose endpoint is not in {@code map}, or has another address there. */
  void removeStaleChannels(ClusterMap map) {
    for (RequestChannel channel : List.copyOf(channelsByEndpoint.values())) {
      if (!channel.getAddress().equals(findAddress(map, channel.getEndpoint()))) {
        channelsByEndpoint.remove(channel.getEndpoint());
        channel.disableChannel("the node at this address is no longer a member of the cluster");
      }
    }
  }

  boolean hasAnsweredConnection() {
    return channelsByEndpoint.values().stream().anyMatch(RequestChannel::hasAnsweredConnection);
  }

  void disableChannels() {
    channelsByEndpoint.values().forEach(channel -> channel.disableChannel("the session is closed"));
  }

  void close() {
    channelsByEndpoint.values().forEach(RequestChannel::close);
  }

  private void scheduleIdleCheck(RequestChannel channel, long delayNanos) {
    loop.schedule(
        delayNanos,
        () -> {
          if (channel.equals(channelsByEndpoint.get(channel.getEndpoint()))) {
            channel.closeIfUnused();
            scheduleIdleCheck(channel, IDLE_TIMEOUT_NANOS);
          }
        });
  }

  private static @Nullable NodeAddress findAddress(ClusterMap map, int endpoint) {
    int nodeId = Endpoints.getNodeId(endpoint);
    if (!map.hasNode(nodeId)) {
      return null;
    }
    NodeInfo node = map.getNode(nodeId);
    return Endpoints.getLoopIndex(endpoint) < node.loopCount() ? node.address() : null;
  }
}
