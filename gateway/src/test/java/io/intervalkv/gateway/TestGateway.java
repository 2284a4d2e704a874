package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.GetOutcomeResponse;
import io.intervalkv.gateway.v1.Key;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.ReadChangesRequest;
import io.intervalkv.gateway.v1.ReadChangesResponse;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A gateway on a free loopback port, a channel to it, and factories of requests. */
final class TestGateway implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final GatewayServer server;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final Channel channel;

  TestGateway(EmbeddedCluster cluster) {
    this(cluster, 100, 256 << 20);
  }

  TestGateway(EmbeddedCluster cluster, int maxCallCount, long maxBufferedBytes) {
    this(ConnectString.parse(cluster.getConnectString()), maxCallCount, maxBufferedBytes);
  }

  TestGateway(ConnectString cluster, int maxCallCount, long maxBufferedBytes) {
    this(cluster, maxCallCount, maxBufferedBytes, ConnectionLimiter.computeDefaultLimit());
  }

  TestGateway(
      ConnectString cluster, int maxCallCount, long maxBufferedBytes, int maxConnectionCount) {
    try {
      server =
          GatewayServer.start(
              new GatewaySettings(
                  new NodeAddress("127.0.0.1", 0),
                  cluster,
                  /* isListenerPlaintext= */ false,
                  /* isInsecure= */ false,
                  2,
                  maxCallCount,
                  maxBufferedBytes),
              maxConnectionCount);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    channel = openChannel(NettyChannelBuilder::usePlaintext);
  }

  /** Returns a channel with its own connection, which closes with the gateway. */
  Channel openChannel(UnaryOperator<NettyChannelBuilder> configurator) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), server.getPort()))
            .maxInboundMessageSize(GatewaySettings.MAX_MESSAGE_BYTES);
    channels.add(configurator.apply(builder).build());
    return channels.getLast();
  }

  record Stream(BlockingClientCall<TransactRequest, TransactResponse> call) {
    TransactResponse sendRequest(TransactRequest.Builder request) throws Exception {
      call.write(request.build());
      return readResponse();
    }

    TransactResponse readResponse() throws Exception {
      return call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  Stream openStream() {
    return openStream(channel);
  }

  static Stream openStream(Channel channel) {
    return new Stream(GatewayGrpc.newBlockingV2Stub(channel).transact());
  }

  /** Sends the only request of a new stream. */
  TransactResponse sendRequest(TransactRequest.Builder request) throws Exception {
    Stream stream = openStream();
    TransactResponse response = stream.sendRequest(request);
    stream.call().halfClose();
    return response;
  }

  /** Commits {@code writes}, also if a slow machine causes retries. */
  TransactResponse commitWrites(Write.Builder... writes) throws Exception {
    Stream stream = openStream();
    TransactResponse response = stream.sendRequest(createCommit(writes));
    for (int retryCount = 1; response.hasRetry(); retryCount++) {
      response = stream.sendRequest(createCommit(writes).setRetryCount(retryCount));
    }
    return response;
  }

  /** Sends {@code bytes} as the only request of a call, and returns the first response. */
  <T> T sendBytes(MethodDescriptor<?, T> method, ByteString bytes) throws Exception {
    var call =
        ClientCalls.blockingBidiStreamingCall(
            channel,
            method.toBuilder(EncodedRequest.MARSHALLER, method.getResponseMarshaller())
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build(),
            CallOptions.DEFAULT);
    call.write(new EncodedRequest(bytes));
    call.halfClose();
    return call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  ReadChangesResponse readChanges(ReadChangesRequest.Builder request) throws StatusException {
    return GatewayGrpc.newBlockingV2Stub(channel).readChanges(request.build());
  }

  GetOutcomeResponse getOutcome(String id) throws StatusException {
    return GatewayGrpc.newBlockingV2Stub(channel)
        .getOutcome(GetOutcomeRequest.newBuilder().setTransactionId(id).build());
  }

  void waitUntil(Predicate<CallBudget> condition) {
    long startNanos = System.nanoTime();
    while (!condition.test(server.getBudget())) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(1_000_000);
    }
  }

  void waitUntilIdle() {
    waitUntil(budget -> budget.getCallCount() == 0 && budget.getBufferedBytes() == 0);
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    waitUntilIdle();
    server.close();
    assertThat(server.awaitTermination()).isEmpty();
  }

  static Key createKey(String partition) {
    return Key.newBuilder().setPartition(ByteString.copyFromUtf8(partition)).build();
  }

  static Write.Builder createWrite(String partition) {
    return Write.newBuilder().setKey(createKey(partition));
  }

  static Write.Builder createPut(String partition, String value) {
    return createWrite(partition).setPut(ByteString.copyFromUtf8(value));
  }

  static TransactRequest.Builder createWrites(Write.Builder... writes) {
    return TransactRequest.newBuilder()
        .addAllWrites(Arrays.stream(writes).map(Write.Builder::build).toList());
  }

  static TransactRequest.Builder createCommit(Write.Builder... writes) {
    return createWrites(writes).setCommit(Commit.getDefaultInstance());
  }

  static TransactRequest.Builder createRead(String... partitions) {
    return TransactRequest.newBuilder()
        .setRead(
            Read.newBuilder()
                .addAllKeys(Arrays.stream(partitions).map(TestGateway::createKey).toList()));
  }
}
