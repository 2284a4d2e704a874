package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTransactionTest extends ScriptedSessionFixture {
  @Test
  void keepsTheVersionOfItsFirstReads() {
    SnapshotTransaction snapshot =
        database.beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    var first = snapshot.getAllAsync(List.of(KEY_1, KEY_2));
    var second = snapshot.getAsync(OTHER_KEY_1);
    answerRead(1, createRead(10, 20));
    answerRead(2, createRead(30, 40));
    Call refused = takeCall(Request.Read.class, 1);
    assertThat(refused.getRequest()).isEqualTo(new Request.Read(30, 30, List.of(OTHER_KEY_1)));
    assertThat(answerRead(1, createRead(25, 30)).atVersion()).isEqualTo(30);
    refused.sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    assertThat(getResult(first)).map(value -> (int) value.orElseThrow()[0]).containsExactly(25, 30);
    assertThatThrownBy(() -> getResult(second)).hasCauseInstanceOf(SnapshotTooOldException.class);
    assertThat(snapshot.getVersion()).hasValue(30);
    assertThat(database.getSessionToken().version()).isEqualTo(30);
  }

  @Test
  void asksAllShardsBeforeItsFirstRead() {
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();
    var first = snapshot.getAsync(KEY_1);
    answerVersionQuery(1, 20);
    answerVersionQuery(2, 90);
    assertThat(answerRead(1, createRead(10, 90)).sessionVersion()).isEqualTo(90);
    getResult(first);
    assertThat(snapshot.getVersion()).hasValue(90);

    var second = snapshot.getAsync(KEY_2);
    assertThat(answerRead(2, createRead(10, 90)))
        .isEqualTo(new Request.Read(90, 90, List.of(KEY_2)));
    assertThat(getResult(second)).isPresent();
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void asksAllShardsBeforeItsFirstScan() {
    SnapshotTransaction snapshot = database.beginSnapshotTransaction();
    var page = snapshot.scanAsync(ScanQuery.of(KEY_1));
    answerVersionQuery(1, 20);
    answerVersionQuery(2, 90);

    Call scan = takeCall(Request.Scan.class, 1);
    assertThat(((Request.Scan) scan.getRequest()).sessionVersion()).isEqualTo(90);
    scan.sendReply(new Reply.ScanReply(List.of(), null, 1, 90));
    getResult(page);
    assertThat(snapshot.getVersion()).hasValue(90);
  }

  @Test
  void sharesVersionQueryOnlyAmongSnapshotsThatPrecedeIt() {
    var first = beginFreshSnapshot().getAsync(KEY_1);
    answerVersionQuery(1, 20);
    List<?> laterReads =
        Stream.generate(() -> beginFreshSnapshot().getAsync(KEY_2)).limit(10).toList();
    answerVersionQuery(2, 30);
    answerRead(1, createRead(10, 30));
    getResult(first);
    assertThat(cluster.calls).hasSize(2);

    answerVersionQuery(1, 70);
    answerVersionQuery(2, 40);
    loop.advanceMillis(2);
    assertThat(cluster.calls)
        .hasSameSizeAs(laterReads)
        .map(Call::getRequest)
        .containsOnly(new Request.Read(70, Request.Read.LATEST, List.of(KEY_2)));
  }

  @Test
  void limitsRateOfVersionQueries() {
    cluster.script =
        call ->
            call.sendReply(
                call.getRequest() instanceof Request.Read
                    ? new Reply.ReadReply(List.of(createRead(1, 9)))
                    : new Reply.VersionReply(9));
    List<Integer> replicas = cluster.map.getMetadataShard().replicas();
    List<ShardInfo> shards =
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    new ShardInfo(
                        index + 1,
                        new HashRange(
                            HashRange.SPACE_SIZE * index / 300,
                            HashRange.SPACE_SIZE * (index + 1) / 300),
                        replicas))
            .toList();
    cluster.map =
        new ClusterMap(
            cluster.map.getClusterId(),
            2,
            cluster.map.getNodes(),
            cluster.map.getMetadataShard(),
            shards);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < 900; elapsedMillis++) {
      reads.add(beginFreshSnapshot().getAsync(KEY_1));
      loop.advanceMillis(1);
    }
    loop.advanceMillis(100);
    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    assertThat(cluster.getCalls(Request.GetFreshVersion.class)).hasSizeBetween(5000, 10_000);
  }

  @Test
  void returnsOnlyUnchangedKeysIfAShardDoesNotReportItsVersion() {
    SnapshotTransaction snapshot =
        database.beginSnapshotTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(20)));
    var first = snapshot.getAsync(KEY_1);
    answerVersionQuery(1, 20);
    loop.advanceMillis(8);
    answerRead(1, createRead(10, 30));
    getResult(first);

    var unchanged = snapshot.getAsync(OTHER_KEY_1);
    assertThat(answerRead(1, createRead(30, 50)))
        .isEqualTo(new Request.Read(30, Request.Read.LATEST, List.of(OTHER_KEY_1)));
    assertThat(getResult(unchanged)).isPresent();

    var changed = snapshot.getAsync(KEY_2);
    answerRead(2, createRead(31, 50));
    assertThatThrownBy(() -> getResult(changed))
        .hasCauseInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining("not all shards answered");
  }

  private SnapshotTransaction beginFreshSnapshot() {
    return database.beginSnapshotTransaction(
        TransactionOptions.DEFAULT, SnapshotFreshness.SNAPSHOT_START);
  }
}
