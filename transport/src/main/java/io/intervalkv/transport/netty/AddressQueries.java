package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.netty.WireFormat.ControlType;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends and answers the queries of one loop's {@link HostResolver}. Confined to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed operations arrive as channel events.
final class AddressQueries {
  private final NettyEventLoop loop;
  private final Map<Channel, String> hostsByChannel = new LinkedHashMap<>();
  private final Set<Channel> unansweredChannels = new HashSet<>();

  AddressQueries(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Adds a channel whose handshake the node at {@code address} has accepted. */
  void addChannel(Channel channel, NodeAddress address) {
    hostsByChannel.put(channel, address.host());
    channel.closeFuture().addListener(ignored -> hostsByChannel.remove(channel));
  }

  /** Asks a random connected node on another host. */
  void sendQuery(NodeAddress address) {
    List<Channel> channels =
        hostsByChannel.keySet().stream()
            .filter(channel -> !address.host().equals(hostsByChannel.get(channel)))
            .toList();
    if (!channels.isEmpty()) {
      channels
          .get(loop.getRandom().nextInt(channels.size()))
          .writeAndFlush(WireFormat.encodeControlFrame(ControlType.ADDRESS_QUERY, address));
    }
  }

  /** Resolves only the names of members, and one at a time for each channel. */
  void handleQuery(BinaryReader frame, Channel channel, Acceptor acceptor) {
    NodeAddress address = NodeAddress.decode(frame);
    if (!acceptor.isMemberAddress(address) || !unansweredChannels.add(channel)) {
      return;
    }
    loop.hostResolver.resolveAddress(
        address,
        result -> {
          unansweredChannels.remove(channel);
          result.map(NetUtil::toAddressString).ifPresent(text -> sendReply(channel, address, text));
        });
  }

  void handleReply(BinaryReader frame) {
    loop.hostResolver.addReportedAddress(NodeAddress.decode(frame), frame.readString());
  }

  private static void sendReply(Channel channel, NodeAddress address, String ipAddress) {
    channel.writeAndFlush(
        WireFormat.encodeControlFrame(
            ControlType.ADDRESS_REPLY,
            writer -> {
              address.encode(writer);
              writer.writeString(ipAddress);
            }));
  }
}
