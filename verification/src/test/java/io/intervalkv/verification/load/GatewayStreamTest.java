package io.intervalkv.verification.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GatewayStreamTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** Responds twice to each request, like a gateway whose timeout expires after a response. */
  private static final class RepeatingGateway extends GatewayGrpc.GatewayImplBase {
    @Override
    public StreamObserver<TransactRequest> transact(StreamObserver<TransactResponse> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(TransactRequest request) {
          responses.onNext(TransactResponse.newBuilder().setTransactionId("first").build());
          responses.onNext(TransactResponse.newBuilder().setTransactionId("second").build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }

  @Test
  void releasesTheBufferOfAnUnreadResponse() throws Exception {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(HOST, 0))
            .addService(new RepeatingGateway())
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(HOST, server.getPort()))
            .withOption(ChannelOption.ALLOCATOR, allocator)
            .usePlaintext()
            .build();
    CountDownLatch arrivals = new CountDownLatch(2);
    CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(countArrivals(arrivals));
    try (GatewayStream stream =
        new GatewayStream(
            ClientCalls.blockingBidiStreamingCall(
                channel, GatewayGrpc.getTransactMethod(), options),
            TransactionOptions.getDefaultInstance(),
            _ -> {})) {
      assertThat(stream.getTransactionId()).isEqualTo("first");
      assertThat(arrivals.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }

    long startNanos = System.nanoTime();
    while (getUsedBytes(allocator) > 0 && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      Thread.sleep(10);
    }
    assertThat(getUsedBytes(allocator)).isZero();
  }

  private static long getUsedBytes(UnpooledByteBufAllocator allocator) {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }

  private static ClientStreamTracer.Factory countArrivals(CountDownLatch arrivals) {
    return new ClientStreamTracer.Factory() {
      @Override
      public ClientStreamTracer newClientStreamTracer(
          ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
          @Override
          public void inboundMessageRead(int sequenceNumber, long wireBytes, long plainBytes) {
            arrivals.countDown();
          }
        };
      }
    };
  }
}
