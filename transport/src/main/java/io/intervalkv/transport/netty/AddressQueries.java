package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link HostResolver} of a {@link LoopGroup} on one of its loops, and sends and answers
 * its queries. The methods may be called on any thread.
 */
final class AddressQueries {
  private final NettyEventLoop loop;
  private final HostResolver resolver;
  private final Map<SocketOutput, String> hostsBySocket = new ConcurrentHashMap<>();
  private final Set<SocketOutput> unansweredSockets = ConcurrentHashMap.newKeySet();

  AddressQueries(NettyEventLoop loop) {
    this.loop = loop;
    this.resolver = new HostResolver(loop, InetAddress::getAllByName, this::sendQuery);
  }

  /** Runs {@code callback} on the resolver's loop. */
  void resolveAddress(NodeAddress address, Consumer<Optional<InetAddress>> callback) {
    loop.execute(() -> resolver.resolveAddress(address, callback));
  }

  void reportFailure(NodeAddress address, @Nullable InetAddress ipAddress) {
    loop.execute(() -> resolver.reportFailure(address, ipAddress));
  }

  /** Adds a socket whose handshake the node at {@code address} has accepted. */
  void addSocket(SocketOutput socket, NodeAddress address) {
    hostsBySocket.put(socket, address.host());
  }

  void removeSocket(SocketOutput socket) {
    hostsBySocket.remove(socket);
  }

  /** Asks a random connected node on another host. */
  private void sendQuery(NodeAddress address) {
    List<SocketOutput> sockets =
        hostsBySocket.keySet().stream()
            .filter(socket -> !address.host().equals(hostsBySocket.get(socket)))
            .toList();
    if (!sockets.isEmpty()) {
      sockets
          .get(loop.getRandom().nextInt(sockets.size()))
          .writeControlFrame(
              WireFormat.encodeControlFrame(WireFormat.ControlType.ADDRESS_QUERY, address));
    }
  }

  /** Resolves the name of a member, one at a time for each socket. */
  void handleQuery(NodeAddress address, SocketOutput socket) {
    if (unansweredSockets.add(socket)) {
      resolveAddress(
          address,
          result -> {
            unansweredSockets.remove(socket);
            result
                .map(NetUtil::toAddressString)
                .ifPresent(text -> sendReply(socket, address, text));
          });
    }
  }

  void handleReply(BinaryReader frame) {
    NodeAddress address = NodeAddress.decode(frame);
    String ipAddress = frame.readString();
    loop.execute(() -> resolver.addReportedAddress(address, ipAddress));
  }

  private static void sendReply(SocketOutput socket, NodeAddress address, String ipAddress) {
    socket.writeControlFrame(
        WireFormat.encodeControlFrame(
            WireFormat.ControlType.ADDRESS_REPLY,
            writer -> {
              address.encode(writer);
              writer.writeString(ipAddress);
            }));
  }
}
