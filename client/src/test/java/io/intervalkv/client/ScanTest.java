package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ScanTest extends ScriptedSessionFixture {
  private static final ScanQuery QUERY = ScanQuery.of(KEY_1);

  private final Transaction transaction = database.beginTransaction();

  @Test
  void validatesEachPageIncludingAnEmptyOne() {
    var page = transaction.scanAsync(QUERY.withLimit(1));
    answerScan(List.of(), createKey(3), 5, 20);
    assertThat(answerScan(List.of(createRow(7, 6)), createKey(7), 6, 20).atVersion()).isEqualTo(20);
    assertThat(getResult(page).rows()).map(VersionedValue::key).containsExactly(createKey(7));
    transaction.put(KEY_2, VALUE);
    var result = transaction.commitAsync();
    List<ScanAccess> scans = answerState(Request.Prepare.class, 1, createVote(30)).scans();
    answerState(Request.Prepare.class, 2, createVote(30));
    assertThat(scans)
        .map(scan -> scan.range().endSort())
        .containsExactly(new byte[] {3, 0}, new byte[] {7, 0});
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(30));
  }

  @Test
  void extendsAnUnchangedRangeAndAbortsOnAPhantom() {
    var page = transaction.scanAsync(QUERY);
    answerScan(List.of(createRow(7, 6)), null, 6, 20);
    getResult(page);
    var first = transaction.getAsync(KEY_2);
    answerRead(2, createRead(30, 60));
    assertThat(answerScan(List.of(createRow(7, 6)), null, 6, 30).atVersion()).isEqualTo(30);
    assertThat(getResult(first)).isPresent();
    var second = transaction.getAsync(OTHER_KEY_1);
    answerRead(1, createRead(50, 60));
    answerScan(List.of(createRow(2, 40), createRow(7, 6)), createKey(7), 40, 50);
    assertThatThrownBy(() -> getResult(second))
        .cause()
        .isInstanceOfSatisfying(
            TransactionAbortedException.class,
            error -> assertThat(error.getKey()).isEqualTo(createKey(2)));
  }

  @Test
  void scansFreshUnlessAnEarlierPageReturnedTheWholeRange() {
    transaction.put(createKey(3), VALUE);
    var page = transaction.scanAsync(QUERY.withLimit(1));
    answerScan(List.of(createRow(7, 6)), createKey(7), 6, 20);
    assertThat(findRequestVersion(QUERY.withEnd(new byte[] {3}))).isEqualTo(20);
    assertThat(findRequestVersion(QUERY.withPrefix(new byte[] {5}))).isEqualTo(Request.Read.LATEST);
    assertThat(findRequestVersion(QUERY.withPrefix(new byte[] {9}))).isEqualTo(Request.Read.LATEST);
    assertThat(findRequestVersion(getResult(page).continuation().orElseThrow()))
        .isEqualTo(Request.Read.LATEST);
  }

  @Test
  void readsNoRowAgainThatItHasReturnedAndDeletedButValidatesIt() {
    for (int sort = 1; sort <= 3; sort++) {
      var page = transaction.scanAsync(QUERY.withLimit(1));
      Request.Scan request = answerScan(List.of(createRow(sort, 6)), createKey(sort), 6, 20);
      assertThat(request.range().contains(createKey(sort - 1))).isEqualTo(sort == 1);
      assertThat(request.maxRowCount()).isEqualTo(1);
      assertThat(getResult(page).rows()).map(VersionedValue::key).containsExactly(createKey(sort));
      transaction.delete(createKey(sort));
    }
    transaction.put(createKey(2), VALUE);
    var page = transaction.scanAsync(QUERY.withLimit(2));
    answerScan(List.of(createRow(4, 6)), null, 6, 20);
    assertThat(getResult(page).rows())
        .map(VersionedValue::key)
        .containsExactly(createKey(2), createKey(4));

    var result = transaction.commitAsync();

    List<ScanAccess> scans = answerState(Request.Prepare.class, 1, createVote(30)).scans();
    for (int sort = 0; sort <= 5; sort++) {
      Key key = createKey(sort);
      assertThat(scans).filteredOn(scan -> scan.range().contains(key)).hasSize(1);
    }
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(30));
  }

  private long findRequestVersion(ScanQuery query) {
    loop.advanceMillis(2);
    var page = transaction.scanAsync(query);
    long atVersion = answerScan(List.of(), null, 6, 20).atVersion();
    getResult(page);
    return atVersion;
  }

  @Test
  void reportsTheProgressOfAScanThatTimesOut() {
    var page = transaction.scanAsync(QUERY);
    int pageCount = 0;
    while (!page.isDone()) {
      answerScan(List.of(), createKey(pageCount++), 5, 20);
      loop.advanceMillis(100);
    }
    assertThatThrownBy(() -> getResult(page))
        .cause()
        .hasMessageContaining("the scan was still progressing, with 0 rows in ")
        .hasMessageNotContaining("no reply");
  }

  @Test
  void reportsNoProgressIfTheShardStopsAnsweringAScan() {
    var page = transaction.scanAsync(QUERY);
    loop.advanceMillis(10);
    answerScan(List.of(), createKey(1), 5, 20);
    loop.advanceMillis(11_000);
    assertThatThrownBy(() -> getResult(page))
        .cause()
        .hasMessageContaining("timed out on shard 1")
        .hasMessageNotContaining("progressing");
  }

  @Test
  void endsPrefixAfterItsLastPossibleKey() {
    assertThat(QUERY.withPrefix(new byte[] {1, -1}).range().endSort()).containsExactly(2);
    assertThat(QUERY.withPrefix(new byte[] {-1}).range().endSort()).isNull();
  }

  private Request.Scan answerScan(
      List<ScannedRow> rows, @Nullable Key lastKey, long validFrom, long validThrough) {
    Call call = takeCall(Request.Scan.class, 1);
    call.sendReply(new Reply.ScanReply(rows, lastKey, validFrom, validThrough));
    return (Request.Scan) call.getRequest();
  }

  private static ScannedRow createRow(int sort, long writeVersion) {
    return new ScannedRow(createKey(sort), writeVersion, TaggedValues.encodeByteString(VALUE));
  }

  private static Key createKey(int sort) {
    return KEY_1.withSort(new byte[] {(byte) sort});
  }
}
