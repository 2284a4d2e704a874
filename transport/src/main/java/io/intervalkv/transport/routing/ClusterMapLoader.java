package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks one address after another for the cluster map, until one answers. */
final class ClusterMapLoader implements RequestChannel.Listener {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_UNDELAYED_COUNT = 8;

  interface MapHandler {
    void handleMap(ClusterMap map, long serverMicros);

    /** Reports that all addresses have failed, one or more in the authentication. */
    default void handleAuthenticationFailure(ClusterMapLoader loader) {}
  }

  private final EventLoop loop;
  private final MapHandler handler;
  private final List<RequestChannel> channels = new ArrayList<>();
  private final Map<NodeAddress, String> failuresByAddress = new HashMap<>();
  private final long startNanos;
  private int channelIndex;
  private long requestCount;
  private EventLoop.@Nullable Timer timer;

  ClusterMapLoader(
      EventLoop loop,
      Connector connector,
      List<NodeAddress> addresses,
      Handshake handshake,
      MapHandler handler) {
    this.loop = loop;
    this.handler = handler;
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
      close();
      handler.handleMap(reply.map(), frame.serverMicros());
    } else if (frame.reply() instanceof Reply.Failure failure) {
      failuresByAddress.put(channel.getAddress(), failure.message());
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
      handler.handleAuthenticationFailure(this);
    }
  }
}
