package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static io.intervalkv.gateway.TestGateway.createWrites;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.TransactRequest;
import io.intervalkv.gateway.v1.TransactResponse;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.protocol.Limits;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GatewayLimitsTest {
  private static final ByteString LARGEST_VALUE =
      ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  @AutoClose private final TestGateway gateway = new TestGateway(CLUSTER);

  @Test
  void commitsAndReadsATransactionAtTheLimitsOfTheStore() throws Exception {
    int keyCount = Limits.MAX_TRANSACTION_KEY_COUNT;
    String[] keys = IntStream.range(0, keyCount).mapToObj("%05d"::formatted).toArray(String[]::new);
    String value =
        "v".repeat(Limits.MAX_TRANSACTION_BYTES / keyCount - "default00000".length() - 1);
    Write.Builder[] writes =
        List.of(keys).stream().map(key -> createPut(key, value)).toArray(Write.Builder[]::new);
    var response = gateway.commitWrites(writes);
    assertThat(response.hasCommitted()).as("%s", response).isTrue();
    assertThat(gateway.sendRequest(createRead(keys)).getRows().getRowsList())
        .hasSize(keyCount)
        .allMatch(row -> row.getData().toStringUtf8().equals(value));
  }

  @Test
  void refusesOversizedKeysValuesRequestsAndResponses() throws Exception {
    gateway.commitWrites(createLargePut(0));
    ByteString oversizedValue = LARGEST_VALUE.concat(ByteString.copyFromUtf8("x"));
    Map<String, TransactRequest.Builder> requestsByCause =
        Map.of(
            "key size", createRead("k".repeat(Limits.MAX_KEY_BYTES)),
            "value size", createCommit(createWrite("key").setPut(oversizedValue)),
            "transaction size", createLargeWrites(4),
            "response size",
                createRead(Collections.nCopies(1000, "large0").toArray(String[]::new)));
    for (var entry : requestsByCause.entrySet()) {
      var error = gateway.sendRequest(entry.getValue()).getError();
      assertThat(error.getCode()).isEqualTo(Code.LIMIT_EXCEEDED);
      assertThat(error.getMessage()).contains(entry.getKey());
    }
    TestGateway.Stream otherStream = gateway.openStream();
    otherStream.sendRequest(createRead("key"));
    assertThatThrownBy(() -> gateway.sendRequest(createLargeWrites(6)))
        .isInstanceOf(StatusException.class)
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    gateway.waitUntil(budget -> budget.getCallCount() == 1);
    assertThat(otherStream.sendRequest(createCommit()).hasCommitted()).isTrue();
  }

  @Test
  void refusesMillionsOfKeysOrWritesWithoutParsingThem() throws Exception {
    for (TransactRequest.Builder request :
        List.of(createRead(""), createWrites(Write.newBuilder()))) {
      // Concatenated messages merge, and their repeated fields add up.
      ByteString bytes = request.build().toByteString();
      while (bytes.size() < 8 << 20) {
        bytes = ByteString.copyFrom(bytes.concat(bytes).toByteArray());
      }
      var error = gateway.sendBytes(GatewayGrpc.getTransactMethod(), bytes).getError();
      assertThat(error.getCode()).isEqualTo(Code.LIMIT_EXCEEDED);
      assertThat(error.getMessage()).contains("fields");
    }
  }

  @Test
  void reportsATruncatedRequestAsInvalid() throws Exception {
    ByteString bytes = createRead("key").build().toByteString().substring(0, 4);

    assertThat(gateway.sendBytes(GatewayGrpc.getTransactMethod(), bytes).getError().getCode())
        .isEqualTo(Code.INVALID_REQUEST);
    assertThat(gateway.sendBytes(GatewayGrpc.getGetOutcomeMethod(), bytes).getError().getCode())
        .isEqualTo(Code.INVALID_REQUEST);
  }

  @Test
  void stopsALargeReadBeforeAllValuesHaveArrived() throws Exception {
    String[] keys = new String[17];
    for (int index = 0; index < keys.length; index++) {
      gateway.commitWrites(createLargePut(index));
      keys[index] = "large" + index;
    }
    for (boolean isSnapshot : new boolean[] {false, true}) {
      TransactResponse response =
          gateway.sendRequest(
              createRead(keys).setOptions(TransactionOptions.newBuilder().setSnapshot(isSnapshot)));
      assertThat(response.getError().getMessage()).contains("values of one read");
    }
  }

  @Test
  void readsAChangedKeyAfterLargeReadsThatTheClientThenRepeats() throws Exception {
    for (int index = 0; index < 17; index++) {
      gateway.commitWrites(createLargePut(index));
    }
    TestGateway.Stream stream = gateway.openStream();
    stream.sendRequest(
        createWrites().setOptions(TransactionOptions.newBuilder().setTimeoutMs(120_000)));
    for (int index = 0; index < 17; index++) {
      assertThat(stream.sendRequest(createRead("large" + index)).hasRows()).isTrue();
    }
    gateway.commitWrites(createPut("status", "new"));

    assertThat(stream.sendRequest(createRead("status")).getError().getMessage()).isEmpty();
  }

  @Test
  void countsACancelledSnapshotUntilItsReadHasEnded() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(1, 1);
        TestGateway otherGateway = new TestGateway(cluster)) {
      cluster.stopNode(0);
      TestGateway.Stream stream = otherGateway.openStream();
      var options = TransactionOptions.newBuilder().setSnapshot(true).setTimeoutMs(120_000);
      stream.sendRequest(createWrites().setOptions(options));
      TransactRequest read = createRead("k".repeat(4000)).build();
      stream.call().write(read);
      // The objects of a request are charged when it is executed.
      long receivedBytes = (long) read.getSerializedSize() + CallBudget.OBJECT_OVERHEAD_BYTES;
      otherGateway.waitUntil(
          budget ->
              budget.getBufferedBytes() == receivedBytes + 3 * AttemptMemory.FIELD_OVERHEAD_BYTES);

      stream.call().cancel("cancelled by the test", null);
      Thread.sleep(500);

      assertThat(otherGateway.server.getBudget().getBufferedBytes()).isGreaterThan(receivedBytes);
      cluster.startNode(0);
    }
  }

  @Test
  void refusesCallsAboveTheLimitUntilOneEnds() throws Exception {
    try (TestGateway smallGateway = new TestGateway(CLUSTER, 1, 32 << 20)) {
      TestGateway.Stream stream = smallGateway.openStream();
      String id = stream.sendRequest(createRead("key")).getTransactionId();
      assertThat(smallGateway.sendRequest(createRead("key")).getError().getCode())
          .isEqualTo(Code.OVERLOADED);
      assertThat(smallGateway.getOutcome(id).getError().getMessage()).contains("limit of 1 calls");

      stream.call().halfClose();
      smallGateway.waitUntilIdle();
      assertThat(smallGateway.sendRequest(createRead("key")).hasRows()).isTrue();
    }
  }

  @Test
  void leavesStreamsAboveTheLimitOfAConnectionInTheCaller() throws Exception {
    try (TestGateway largeGateway = new TestGateway(CLUSTER, 1000, 32 << 20)) {
      var options = TransactionOptions.newBuilder().setTimeoutMs(120_000);
      TestGateway.Stream firstStream = largeGateway.openStream();
      firstStream.sendRequest(createWrites().setOptions(options));
      for (int count = 1; count < 750; count++) {
        largeGateway.openStream().sendRequest(createWrites().setOptions(options));
      }

      TestGateway.Stream waitingStream = largeGateway.openStream();
      TransactRequest read = createRead("key").build();
      assertThatThrownBy(() -> waitingStream.call().write(read, 200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      firstStream.call().halfClose();

      assertThat(waitingStream.sendRequest(createRead("key")).hasRows()).isTrue();
    }
  }

  @Test
  void boundsTheBytesOfAllStreamsButNotThoseThatASnapshotHasSent() throws Exception {
    gateway.commitWrites(createLargePut(0), createLargePut(1), createLargePut(2));
    try (TestGateway smallGateway = new TestGateway(CLUSTER, 10, 22 << 20)) {
      assertThat(smallGateway.openStream().sendRequest(createLargeWrites(3)).hasError()).isFalse();
      for (TransactRequest.Builder request :
          List.of(createLargeWrites(3), createRead("large0", "large1", "large2"))) {
        assertThat(smallGateway.sendRequest(request).getError().getMessage())
            .contains("buffered bytes");
        smallGateway.waitUntil(budget -> budget.getCallCount() == 1);
      }

      TestGateway.Stream snapshot = smallGateway.openStream();
      snapshot.sendRequest(
          createWrites().setOptions(TransactionOptions.newBuilder().setSnapshot(true)));
      for (int index = 0; index < 5; index++) {
        assertThat(snapshot.sendRequest(createRead("large0")).hasRows()).isTrue();
      }
    }
  }

  private static Write.Builder createLargePut(int index) {
    return createWrite("large" + index).setPut(LARGEST_VALUE);
  }

  private static TransactRequest.Builder createLargeWrites(int valueCount) {
    return createWrites(
        IntStream.range(0, valueCount)
            .mapToObj(GatewayLimitsTest::createLargePut)
            .toArray(Write.Builder[]::new));
  }
}
