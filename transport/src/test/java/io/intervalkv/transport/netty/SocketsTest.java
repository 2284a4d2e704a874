package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.NoRouteToHostException;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class SocketsTest {
  /** The epoll transport reports EHOSTUNREACH and ENETUNREACH without a message. */
  @Test
  void describesUnreachableHostWithoutMessage() {
    Throwable error =
        new NoRouteToHostException("null: /192.0.2.1:7100").initCause(new NoRouteToHostException());

    assertThat(Sockets.describeError(error)).isEqualTo("No route to host");
  }

  @Test
  void omitsAddressThatNettyAppends() {
    Throwable error =
        new SocketException("Network is unreachable: /192.0.2.1:7100")
            .initCause(new SocketException("Network is unreachable"));

    assertThat(Sockets.describeError(error)).isEqualTo("Network is unreachable");
  }
}
