package io.intervalkv.cli;

import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.intervalkv.gateway.GatewayServer;
import io.intervalkv.gateway.GatewaySettings;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.ExpiringPut;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.Key;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import java.util.concurrent.TimeUnit;

/** Calls through a gateway that runs in this process. */
final class GatewayCalls {
  private static final int TIMEOUT_MILLIS = 60_000;

  private GatewayCalls() {}

  /** Returns the first response that is no {@code retry}. */
  static TransactResponse commitExpiringRow(ConnectString cluster) throws Exception {
    TransactRequest.Builder request =
        TransactRequest.newBuilder()
            .setOptions(TransactionOptions.newBuilder().setTimeoutMs(TIMEOUT_MILLIS))
            .addWrites(
                Write.newBuilder()
                    .setKey(Key.newBuilder().setPartition(ByteString.copyFromUtf8("expiring")))
                    .setPutExpiring(ExpiringPut.newBuilder().setTtlMs(TIMEOUT_MILLIS)))
            .setCommit(Commit.getDefaultInstance());
    try (GatewayServer server = startGateway(cluster)) {
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress(
                  "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
              .build();
      try {
        var call = GatewayGrpc.newBlockingV2Stub(channel).transact();
        TransactResponse response;
        do {
          call.write(request.build());
          response = call.read(2L * TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
          request.clearOptions().setRetryCount(request.getRetryCount() + 1);
        } while (response.hasRetry());
        return response;
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static GatewayServer startGateway(ConnectString cluster) throws Exception {
    return GatewayServer.start(
        new GatewaySettings(
            new NodeAddress("127.0.0.1", 0),
            cluster,
            /* isListenerPlaintext= */ false,
            /* isInsecure= */ false,
            /* loopCount= */ 1,
            GatewaySettings.DEFAULT_MAX_CALL_COUNT,
            GatewaySettings.MAX_MESSAGE_BYTES));
  }
}
