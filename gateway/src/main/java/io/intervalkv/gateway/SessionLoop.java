package io.intervalkv.gateway;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client session and its event loop. Each call of the gateway is confined to one such loop. */
record SessionLoop(NettyEventLoop loop, Database database, OutageTracker outages)
    implements AutoCloseable {
  SessionLoop(NettyEventLoop loop, Database database) {
    this(loop, database, new OutageTracker(loop, database));
  }

  /** Blocks until a node has answered, or throws like {@link Database#connect}. */
  static SessionLoop connect(
      String threadName,
      ConnectString cluster,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler) {
    NettyEventLoop loop =
        new NettyEventLoop(threadName, /* isDaemon= */ true, tls, fatalErrorHandler);
    try {
      return new SessionLoop(
          loop,
          CompletableFuture.completedFuture(cluster)
              .thenComposeAsync(
                  nodes ->
                      Database.connectOnLoop(
                          loop, loop, nodes, DatabaseOptions.DEFAULT.withSharedSession()),
                  loop::execute)
              .join());
    } catch (CompletionException exception) {
      loop.close();
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /** Blocks for one task on the loop. */
  long getClusterId() {
    return CompletableFuture.supplyAsync(database::getClusterMap, loop::execute)
        .join()
        .getClusterId();
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          database.close();
          loop.close();
        });
    loop.awaitTermination();
  }
}
