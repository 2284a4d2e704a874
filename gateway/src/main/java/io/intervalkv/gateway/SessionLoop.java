package io.intervalkv.gateway;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client session and its event loop. Each call of the gateway is confined to one such loop. */
record SessionLoop(NettyEventLoop loop, Database database) implements AutoCloseable {
  /** Blocks until a node has answered, or throws like {@link Database#connect}. */
  static SessionLoop connect(
      String threadName,
      ConnectString cluster,
      @Nullable TlsDirectory tls,
      Consumer<Throwable> fatalErrorHandler) {
    NettyEventLoop loop =
        new NettyEventLoop(threadName, /* isDaemon= */ true, tls, fatalErrorHandler);
    try {
      return CompletableFuture.completedFuture(cluster)
          .thenComposeAsync(nodes -> connectOnLoop(loop, loop, nodes), loop::execute)
          .join();
    } catch (CompletionException exception) {
      loop.close();
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /** Must be called on {@code loop}. */
  static CompletableFuture<SessionLoop> connectOnLoop(
      NettyEventLoop loop, Connector connector, ConnectString cluster) {
    return Database.connectOnLoop(
            loop, connector, cluster, DatabaseOptions.DEFAULT.withSharedSession())
        .thenApply(database -> new SessionLoop(loop, database));
  }

  /** Refuses the transaction of {@code account} if the session sheds. Thread-safe. */
  void refuseExcessCall(CallBudget.Account account) {
    DatabaseOverloadedException refusal = ToolAccess.getAccess(database).refuseExcessCall();
    if (refusal != null) {
      account.refuseCall(Code.OVERLOADED, String.valueOf(refusal.getMessage()));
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
