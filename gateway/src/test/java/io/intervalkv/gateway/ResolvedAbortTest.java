package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.intervalkv.client.Database;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.testkit.EmbeddedCluster;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** If an outcome query finds an abort, the attempt's result listener has seen no abort. */
class ResolvedAbortTest {
  @Test
  void sendsARetryForAnAbortThatNoListenerHasReported() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway otherGateway = new TestGateway(cluster);
        SessionLoop session = connectSession(cluster)) {
      ConnectString nodes = ConnectString.parse(cluster.getConnectString());
      GatewaySettings settings =
          new GatewaySettings(new NodeAddress("127.0.0.1", 0), nodes, false, false, 1, 1, 32 << 20);
      SessionLoop silentSession = new SessionLoop(session.loop(), hideResults(session.database()));
      Server server =
          NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .addService(
                  new GatewayService(
                      List.of(silentSession), List.of(), () -> ImmediateEventExecutor.INSTANCE))
              .addStreamTracerFactory(new CallBudget(settings))
              .directExecutor()
              .build()
              .start();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
              .usePlaintext()
              .build();
      try {
        TestGateway.Stream stream = TestGateway.openStream(channel);
        stream.sendRequest(createRead("key"));
        otherGateway.commitWrites(createPut("key", "first"));

        assertThat(stream.sendRequest(createCommit(createPut("key", "second"))).hasRetry())
            .isTrue();
      } finally {
        channel.shutdownNow();
        server.shutdownNow().awaitTermination();
      }
    }
  }

  private static SessionLoop connectSession(EmbeddedCluster cluster) {
    return SessionLoop.connect(
        "test-loop", ConnectString.parse(cluster.getConnectString()), null, _ -> {});
  }

  private static Database hideResults(Database database) {
    return createProxy(
        Database.class,
        (_, method, arguments) -> {
          if (method.getName().equals("runTransactionForResultAsync")) {
            @SuppressWarnings("unchecked")
            var body = (Function<Transaction, Object>) arguments[2];
            Function<Transaction, Object> silentBody =
                transaction -> body.apply(ignoreListener(transaction));
            arguments[2] = silentBody;
          }
          return method.invoke(database, arguments);
        });
  }

  private static Transaction ignoreListener(Transaction transaction) {
    return createProxy(
        Transaction.class,
        (_, method, arguments) ->
            method.getName().equals("setResultListener")
                ? null
                : method.invoke(transaction, arguments));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
