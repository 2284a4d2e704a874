package io.intervalkv.gateway;

import static io.intervalkv.gateway.TestGateway.createKey;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.Database;
import io.intervalkv.gateway.v1.Change;
import io.intervalkv.gateway.v1.ChangePage;
import io.intervalkv.gateway.v1.Delete;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.gateway.v1.ExpiringPut;
import io.intervalkv.gateway.v1.Key;
import io.intervalkv.gateway.v1.ReadChangesRequest;
import io.intervalkv.gateway.v1.ReadChangesResponse;
import io.intervalkv.gateway.v1.Write;
import io.intervalkv.testkit.EmbeddedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReadChangesTest {
  @AutoClose private static final EmbeddedCluster CLUSTER = EmbeddedCluster.start();
  @AutoClose private final TestGateway gateway = new TestGateway(CLUSTER);
  @AutoClose private final Database database = CLUSTER.connect();

  @Test
  void reportsTheExpiryOfAPutAndThenItsDelete() throws Exception {
    database.getFeeds().createFeed("holds", ChangeFeeds.DEFAULT_RETENTION);
    Write.Builder put = createExpiringPut("a", 100);
    put.setKey(put.getKey().toBuilder().setNamespace("holds"));
    long version = gateway.commitWrites(put).getCommitted().getVersion();

    ReadChangesRequest.Builder request = ReadChangesRequest.newBuilder().setNamespace("holds");
    while (readPage(request).getChangesCount() < 2) {
      Thread.sleep(50);
    }

    List<Change> changes = readPage(request).getChangesList();
    assertThat(changes.getFirst().getExpiryMicros())
        .isBetween(version + 100_000, changes.getLast().getVersion());
    assertThat(changes.getLast().getExpiryMicros()).isZero();
    assertThat(changes.getLast().hasData()).isFalse();
    for (Write.Builder write : List.of(createExpiringPut("b", -1), createExpiringPut("b", 0))) {
      assertThat(gateway.commitWrites(write).getError().getCode()).isEqualTo(Code.INVALID_REQUEST);
    }
  }

  private static Write.Builder createExpiringPut(String key, long ttlMillis) {
    return createWrite(key)
        .setPutExpiring(
            ExpiringPut.newBuilder().setValue(ByteString.copyFromUtf8("1")).setTtlMs(ttlMillis));
  }

  @Test
  void dividesTheChangesOfAFeedAndContinuesAtTheirCursors() throws Exception {
    database.getFeeds().createFeed("default", ChangeFeeds.DEFAULT_RETENTION);
    long version =
        gateway
            .commitWrites(
                createPut("a", "1"),
                createWrite("b").setPutCounter(-5),
                createWrite("c").setDelete(Delete.getDefaultInstance()))
            .getCommitted()
            .getVersion();

    List<Change> changes = new ArrayList<>();
    for (int part = 0; part < 2; part++) {
      ChangePage page = readPage(ReadChangesRequest.newBuilder().setPartCount(2).setPart(part));
      changes.addAll(page.getChangesList());
      while (page.getWatermark() < version) {
        Thread.sleep(50);
        page = readPage(ReadChangesRequest.newBuilder().setCursor(page.getCursor()));
        changes.addAll(page.getChangesList());
      }
    }

    Change.Builder change = Change.newBuilder().setVersion(version);
    assertThat(changes)
        .containsExactlyInAnyOrder(
            change.setKey(createDefaultKey("a")).setData(ByteString.copyFromUtf8("1")).build(),
            change.setKey(createDefaultKey("b")).setCounter(-5).build(),
            change.setKey(createDefaultKey("c")).clearValue().build());
    assertThat(readCode(ReadChangesRequest.newBuilder().setAfterVersion(1)))
        .isEqualTo(Code.FEED_EXPIRED);
    gateway.waitUntilIdle();
  }

  @Test
  void refusesAnAbsentFeedAndInvalidRequests() throws Exception {
    assertThat(readCode(ReadChangesRequest.newBuilder().setNamespace("absent")))
        .isEqualTo(Code.FEED_NOT_FOUND);
    for (ReadChangesRequest.Builder request :
        List.of(
            ReadChangesRequest.newBuilder().setCursor("AAAA"),
            ReadChangesRequest.newBuilder().setPart(1),
            ReadChangesRequest.newBuilder().setPartCount(-1),
            ReadChangesRequest.newBuilder().setAfterVersion(-1),
            ReadChangesRequest.newBuilder().setNamespace("a").setAllNamespaces(true))) {
      assertThat(readCode(request)).isEqualTo(Code.INVALID_REQUEST);
    }
  }

  private static Key createDefaultKey(String partition) {
    return createKey(partition).toBuilder().setNamespace("default").build();
  }

  private ChangePage readPage(ReadChangesRequest.Builder request) throws StatusException {
    ReadChangesResponse response = gateway.readChanges(request);
    assertThat(response.hasPage()).as("%s", response).isTrue();
    return response.getPage();
  }

  private Code readCode(ReadChangesRequest.Builder request) throws StatusException {
    return gateway.readChanges(request).getError().getCode();
  }
}
