package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void locksEachPortOfTheRangeWithoutBlockingItsServer() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    int basePort = PortAllocator.allocateRange(3);
    for (int index = 0; index < 3; index++) {
      int port = basePort + index;
      assertThatThrownBy(() -> new DatagramSocket(port, host).close())
          .isInstanceOf(BindException.class);
      try (ServerSocket server = new ServerSocket(port, 1, host)) {
        assertThat(server.getLocalPort()).isEqualTo(port);
        assertThatThrownBy(() -> PortAllocator.checkFree(port)).isInstanceOf(BindException.class);
      }
    }
  }
}
