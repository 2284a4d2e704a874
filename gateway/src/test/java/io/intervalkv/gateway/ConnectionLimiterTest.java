package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Channel;
import io.grpc.netty.NettyChannelBuilder;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.testkit.EmbeddedCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionLimiterTest {
  @Test
  void refusesExcessConnectionsAndServesTheOthers() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        TestGateway gateway =
            new TestGateway(ConnectString.parse(cluster.getConnectString()), 100, 256 << 20, 1)) {
      assertThat(gateway.commitWrites(createPut("key", "first")).hasError()).isFalse();
      Channel excessChannel = gateway.openChannel(NettyChannelBuilder::usePlaintext);
      assertThatThrownBy(() -> TestGateway.openStream(excessChannel).sendRequest(createRead("key")))
          .hasMessageContainingAll("UNAVAILABLE", "limit of 1 connections");

      List<Socket> silentSockets = new ArrayList<>();
      while (silentSockets.size() < 3 * ConnectionLimiter.MAX_EXCESS_COUNT) {
        silentSockets.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), gateway.server.getPort()));
      }
      List<Integer> receivedByteCounts = new ArrayList<>();
      for (Socket socket : silentSockets) {
        try (socket) {
          receivedByteCounts.add(socket.getInputStream().readAllBytes().length);
        }
      }
      assertThat(receivedByteCounts)
          .as("sockets that were closed before any HTTP/2 frame")
          .contains(0);
      assertThat(gateway.commitWrites(createPut("key", "second")).hasError()).isFalse();
    }
  }
}
