package io.intervalkv.bench.operations;

import static io.intervalkv.bench.store.GatewayConnection.encodeKey;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.intervalkv.gateway.GatewaySettings;
import io.intervalkv.gateway.v1.Add;
import io.intervalkv.gateway.v1.Commit;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.gateway.v1.Read;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.Rows;
import io.intervalkv.gateway.v1.Scan;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.localcluster.HeapOptions;
import io.intervalkv.localcluster.JavaCommand;
import io.intervalkv.localcluster.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A gateway in its own process, called through gRPC's blocking Java client. */
record GatewayInterface(Process process, ManagedChannel channel)
    implements CallInterface, AutoCloseable {
  private static final int HEAP_MEBIBYTES = 1024;

  static GatewayInterface start(String connectString) throws IOException {
    int port = LoopbackPorts.findFreeRange(1);
    Process process =
        JavaCommand.createProcessBuilder(
                HeapOptions.createGrowing(HEAP_MEBIBYTES),
                JavaCommand.CLI_MAIN_CLASS,
                List.of(
                    "gateway",
                    "--connect=" + connectString,
                    "--plaintext-listener",
                    "--listen=" + LoopbackPorts.HOST + ":" + port,
                    "--parent-pid=" + ProcessHandle.current().pid()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (process.inputReader().readLine() == null) {
      throw new IOException("the gateway exited before it listened");
    }
    return new GatewayInterface(
        process,
        NettyChannelBuilder.forAddress(
                new InetSocketAddress(InetAddress.ofLiteral(LoopbackPorts.HOST), port))
            .usePlaintext()
            .maxInboundMessageSize(GatewaySettings.MAX_MESSAGE_BYTES)
            .build());
  }

  @Override
  public String getName() {
    return "gateway";
  }

  @Override
  public Call runCall(Operation operation, Fixture fixture)
      throws IOException, InterruptedException {
    try {
      long startNanos = System.nanoTime();
      BooleanSupplier resultCheck = executeOperation(operation, fixture);
      return new Call(System.nanoTime() - startNanos, resultCheck.getAsBoolean());
    } catch (StatusException exception) {
      throw new IOException("the gateway call failed: " + exception.getMessage(), exception);
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
    process.destroy();
    process.onExit().join();
  }

  private BooleanSupplier executeOperation(Operation operation, Fixture fixture)
      throws IOException, InterruptedException, StatusException {
    TransactRequest.Builder request = TransactRequest.newBuilder();
    Read.Builder read = Read.newBuilder();
    return switch (operation) {
      case GET, SNAPSHOT_READ -> {
        request
            .setOptions(TransactionOptions.newBuilder().setSnapshot(operation != Operation.GET))
            .setRead(read.addKeys(encodeKey(fixture.pointKeys.getFirst())));
        List<Row> rows = readRows(request.build());
        yield () -> fixture.checkValue(decodeValues(rows).getFirst()).getAsBoolean();
      }
      case MULTI_GET, SCAN -> {
        if (operation == Operation.SCAN) {
          request.setScan(Scan.newBuilder().setPartition(encodeKey(fixture.scanPartition)));
        } else {
          fixture.pointKeys.forEach(key -> read.addKeys(encodeKey(key)));
          request.setRead(read);
        }
        List<Row> rows = readRows(request.build());
        yield () -> fixture.checkRows(decodeValues(rows)).getAsBoolean();
      }
      case PUT ->
          commitWrite(
              Write.newBuilder()
                  .setKey(encodeKey(fixture.putKey))
                  .setPut(UnsafeByteOperations.unsafeWrap(fixture.value)));
      case ADD ->
          commitWrite(
              Write.newBuilder()
                  .setKey(encodeKey(fixture.counterKey))
                  .setAdd(Add.newBuilder().setDelta(1).setMin(0)));
      case OUTCOME ->
          GatewayGrpc.newBlockingV2Stub(channel)
                  .getOutcome(
                      GetOutcomeRequest.newBuilder()
                          .setTransactionId(fixture.committedId.toString())
                          .build())
              ::hasCommitted;
    };
  }

  private List<Row> readRows(TransactRequest firstRequest)
      throws IOException, InterruptedException, StatusException {
    var call = GatewayGrpc.newBlockingV2Stub(channel).transact();
    List<Row> rows = new ArrayList<>();
    TransactRequest request = firstRequest;
    while (true) {
      TransactResponse response = sendRequest(call, request);
      Rows page = response.getRows();
      rows.addAll(page.getRowsList());
      if (response.hasRetry()) {
        rows.clear();
        request = createRetry(firstRequest, request.getRetryCount() + 1);
      } else if (page.hasContinuation()) {
        request = request.toBuilder().clearOptions().setScan(page.getContinuation()).build();
      } else {
        call.halfClose();
        return rows;
      }
    }
  }

  /** Uses one round trip, like a caller that does not need the id before the commit. */
  private BooleanSupplier commitWrite(Write.Builder write)
      throws IOException, InterruptedException, StatusException {
    var call = GatewayGrpc.newBlockingV2Stub(channel).transact();
    TransactRequest request =
        TransactRequest.newBuilder()
            .addWrites(write)
            .setCommit(Commit.getDefaultInstance())
            .build();
    TransactResponse response = sendRequest(call, request);
    for (int retryCount = 1; response.hasRetry(); retryCount++) {
      response = sendRequest(call, createRetry(request, retryCount));
    }
    call.halfClose();
    return response::hasCommitted;
  }

  private static TransactRequest createRetry(TransactRequest firstRequest, int retryCount) {
    return firstRequest.toBuilder().clearOptions().setRetryCount(retryCount).build();
  }

  private static TransactResponse sendRequest(
      BlockingClientCall<TransactRequest, TransactResponse> call, TransactRequest request)
      throws IOException, InterruptedException, StatusException {
    call.write(request);
    TransactResponse response = call.read();
    if (response == null || response.hasError()) {
      throw new IOException(
          "the gateway call failed: "
              + (response == null ? "no response" : response.getError().getMessage()));
    }
    return response;
  }

  private static List<Optional<byte[]>> decodeValues(List<Row> rows) {
    return rows.stream()
        .map(row -> Optional.of(row.getData().toByteArray()).filter(_ -> row.hasData()))
        .toList();
  }
}
