package io.intervalkv.server.runtime;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyServer;
import io.intervalkv.transport.tls.TlsDirectory;
import java.net.BindException;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the port of a node that cannot run, and tells each client and peer the reason. */
final class RefusingListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusingListener.class);

  private final NettyEventLoop loop;
  private final NettyServer server;
  private volatile String reason;

  RefusingListener(NodeAddress address, @Nullable TlsDirectory tls, String initialReason) {
    loop =
        new NettyEventLoop(
            "refusal", false, tls, error -> LOGGER.warn("Cannot refuse a connection", error));
    reason = initialReason;
    Acceptor acceptor =
        (_, _) -> {
          throw new ConnectionRefusedException(reason);
        };
    try {
      server =
          NettyServer.listen(
              address,
              Collections.nCopies(Endpoints.MAX_LOOP_COUNT, loop),
              Collections.nCopies(Endpoints.MAX_LOOP_COUNT, acceptor));
    } catch (BindException exception) {
      loop.close();
      throw new NodeStartupException(String.valueOf(exception.getMessage()), exception);
    }
  }

  void setReason(String newReason) {
    reason = newReason;
  }

  @Override
  public void close() {
    server.close();
    loop.close();
  }
}
