package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createRead;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Codec;
import io.grpc.Compressor;
import io.grpc.CompressorRegistry;
import io.grpc.StatusException;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.protocol.Limits;
import io.intervalkv.testkit.EmbeddedCluster;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Callers that stall, cancel or select an encoding. None of them may cause a stack trace. */
class GatewayTransportTest {
  private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc");
  private static final int MAX_TIMEOUT_MILLIS = 120_000;

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  private final TestGateway gateway = new TestGateway(CLUSTER);
  private final List<Throwable> loggedExceptions = new CopyOnWriteArrayList<>();
  private final Handler logHandler =
      new StreamHandler() {
        @Override
        public void publish(LogRecord record) {
          if (record.getThrown() != null) {
            loggedExceptions.add(record.getThrown());
          }
        }
      };

  @BeforeEach
  void writeLargeValue() throws Exception {
    GRPC_LOGGER.addHandler(logHandler);
    gateway.commitWrites(
        createWrite("large").setPut(ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES])));
    gateway.waitUntilIdle();
  }

  @AfterEach
  void checkLog() {
    gateway.close();
    GRPC_LOGGER.removeHandler(logHandler);
    assertThat(loggedExceptions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void resetsAStreamWithAnUnreadResponseAfterItsTimeout(boolean isSnapshot, boolean isHalfClosed)
      throws Exception {
    TestGateway.Stream stream =
        leaveResponseUnread(
            TransactionOptions.newBuilder().setSnapshot(isSnapshot).setTimeoutMs(3000));
    if (isHalfClosed) {
      stream.call().halfClose();
    }
    gateway.waitUntilIdle();

    // The gateway has discarded the response, and not only its charge.
    stream.readResponse();
    assertThatThrownBy(stream::readResponse).hasMessageStartingWith("CANCELLED");
  }

  @Test
  void keepsAnUnreadResponseOfAFinishedCallUntilItIsReadOrCancelled() throws Exception {
    TestGateway.Stream stream =
        leaveResponseUnread(TransactionOptions.newBuilder().setTimeoutMs(MAX_TIMEOUT_MILLIS));
    stream.call().halfClose();
    TestGateway.Stream cancelledStream =
        leaveResponseUnread(TransactionOptions.newBuilder().setTimeoutMs(MAX_TIMEOUT_MILLIS));
    cancelledStream.call().halfClose();
    Thread.sleep(CallTimer.DELIVERY_MARGIN.multipliedBy(2));

    cancelledStream.call().cancel("cancelled by the test", null);
    stream.readResponse();
    assertThat(stream.readResponse().getRows().getRows(0).getData().size())
        .isEqualTo(Limits.MAX_VALUE_BYTES);
    gateway.waitUntilIdle();
  }

  @Test
  void refusesAnOversizedRequest() {
    ByteString bytes = ByteString.copyFrom(new byte[GatewaySettings.MAX_MESSAGE_BYTES + 1]);
    assertThatThrownBy(() -> gateway.sendBytes(GatewayGrpc.getTransactMethod(), bytes))
        .isInstanceOf(StatusException.class)
        .hasMessageStartingWith("RESOURCE_EXHAUSTED");
  }

  @Test
  void keepsTheConnectionIfAnOversizedRequestFollowsAnUnansweredOne() throws Exception {
    TestGateway.Stream otherStream = gateway.openStream();
    otherStream.sendRequest(
        createRead("key")
            .setOptions(TransactionOptions.newBuilder().setTimeoutMs(MAX_TIMEOUT_MILLIS)));
    TransactRequest oversizedRequest =
        TestGateway.createWrites(
                createWrite("key")
                    .setPut(ByteString.copyFrom(new byte[GatewaySettings.MAX_MESSAGE_BYTES])))
            .build();

    for (int index = 0; index < 30; index++) {
      TestGateway.Stream stream = gateway.openStream();
      assertThatThrownBy(
              () -> {
                stream.call().write(TransactRequest.getDefaultInstance());
                stream.call().write(oversizedRequest);
                stream.readResponse();
                stream.readResponse();
              })
          .hasMessageStartingWith("RESOURCE_EXHAUSTED: the request exceeds the limit");
    }

    assertThat(otherStream.sendRequest(createRead("key")).hasRows()).isTrue();
  }

  @Test
  void acceptsTheEncodingIdentityButNoCompression() throws Exception {
    CompressorRegistry compressors = CompressorRegistry.newEmptyInstance();
    compressors.register(new Codec.Gzip());
    // With its own identity codec, grpc-java would omit the header.
    compressors.register(
        new Compressor() {
          @Override
          public String getMessageEncoding() {
            return "identity";
          }

          @Override
          public OutputStream compress(OutputStream output) {
            return output;
          }
        });
    var stub =
        GatewayGrpc.newBlockingV2Stub(
            gateway.openChannel(builder -> builder.usePlaintext().compressorRegistry(compressors)));

    // An empty message is never marked as compressed.
    TransactRequest.Builder request = TransactRequest.newBuilder();
    assertThat(
            new TestGateway.Stream(stub.withCompression("identity").transact())
                .sendRequest(request)
                .getTransactionId())
        .isNotEmpty();
    assertThatThrownBy(
            () ->
                new TestGateway.Stream(stub.withCompression("gzip").transact())
                    .sendRequest(request))
        .hasMessageStartingWith("UNIMPLEMENTED");
  }

  /** Requests a small response, which the stub prefetches, and then one above its window. */
  private TestGateway.Stream leaveResponseUnread(TransactionOptions.Builder options)
      throws Exception {
    Channel channel =
        gateway.openChannel(builder -> builder.usePlaintext().flowControlWindow(1 << 16));
    TestGateway.Stream stream = TestGateway.openStream(channel);
    stream.call().write(TransactRequest.newBuilder().setOptions(options).build());
    stream.call().write(createRead("large").build());
    gateway.waitUntil(budget -> budget.getBufferedBytes() > Limits.MAX_VALUE_BYTES);
    return stream;
  }
}
