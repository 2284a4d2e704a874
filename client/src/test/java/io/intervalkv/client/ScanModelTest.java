package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScanAccess;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the scans of a transaction that also writes with a sorted map. */
class ScanModelTest extends ScriptedSessionFixture {
  private static final int KEY_COUNT = 24;
  private static final ScanQuery QUERY = ScanQuery.of(KEY_1);

  private record PendingScan(
      ScanQuery query, List<Map.Entry<Key, Byte>> expectedRows, CompletableFuture<ScanPage> page) {}

  private final NavigableMap<Key, Byte> storedRows = new TreeMap<>();
  private final List<ScanAccess> validatedScans = new ArrayList<>();
  private int sentRowCount;

  @BeforeEach
  void serveRequests() {
    cluster.script = this::serveRequest;
  }

  @Test
  void returnsTheWritesAtTheTimeOfEachCallAndValidatesEachReturnedRange() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      storedRows.clear();
      random
          .ints(KEY_COUNT, 0, KEY_COUNT)
          .forEach(sort -> storedRows.put(createKey(sort), (byte) 0));
      runRandomTransaction(random);
    }
  }

  @Test
  void readsEachRowAtMostFiveTimesIfEveryOtherOneIsDeleted() {
    int rowCount = 2000;
    Transaction transaction = database.beginTransaction();
    IntStream.range(0, rowCount).forEach(sort -> storedRows.put(createKey(sort), (byte) 0));
    IntStream.range(0, rowCount / 2).forEach(index -> transaction.delete(createKey(2 * index)));

    List<VersionedValue> rows = new ArrayList<>();
    for (var query = Optional.of(QUERY.withLimit(10)); query.isPresent(); ) {
      ScanPage page = awaitResult(transaction.scanAsync(query.get()));
      rows.addAll(page.rows());
      query = page.continuation();
    }

    assertThat(rows).hasSize(rowCount / 2);
    assertThat(sentRowCount).isLessThanOrEqualTo(5 * rowCount);
  }

  private void runRandomTransaction(SplittableRandom random) {
    Transaction transaction = database.beginTransaction();
    NavigableMap<Key, Byte> model = new TreeMap<>(storedRows);
    List<PendingScan> scans = new ArrayList<>();
    for (byte step = 1; step <= 60; step++) {
      // The first rows are written most often, like those of a queue.
      Key key =
          random.nextBoolean() && !model.isEmpty()
              ? model.firstKey()
              : createKey(random.nextInt(KEY_COUNT));
      switch (random.nextInt(5)) {
        case 0 -> {
          transaction.put(key, new byte[] {step});
          model.put(key, step);
        }
        case 1 -> {
          transaction.delete(key);
          model.remove(key);
        }
        case 2 -> scans.forEach(scan -> awaitResult(scan.page));
        default -> {
          ScanQuery query = createQuery(random);
          scans.add(
              new PendingScan(
                  query,
                  listRows(model, query.range(), query.isReverse()),
                  transaction.scanAsync(query)));
        }
      }
    }
    List<ScanRange> returnedRanges = scans.stream().map(this::verifyPage).toList();
    transaction.put(KEY_1.withSort(new byte[] {-1}), VALUE);
    validatedScans.clear();
    awaitResult(transaction.commitAsync());
    for (int sort = 0; sort < KEY_COUNT; sort++) {
      Key key = createKey(sort);
      if (returnedRanges.stream().anyMatch(range -> range.contains(key))) {
        assertThat(validatedScans).anyMatch(scan -> scan.range().contains(key));
      }
    }
  }

  /** Returns the range of which the page claims to have all rows. */
  private ScanRange verifyPage(PendingScan scan) {
    ScanPage page = awaitResult(scan.page);
    int rowCount = Math.min(scan.query.limit(), scan.expectedRows.size());
    assertThat(page.rows())
        .map(row -> Map.entry(row.key(), row.value().orElseThrow()[0]))
        .isEqualTo(scan.expectedRows.subList(0, rowCount));
    for (var row : scan.expectedRows.subList(rowCount, scan.expectedRows.size())) {
      assertThat(page.continuation().orElseThrow().range().contains(row.getKey())).isTrue();
    }
    return page.continuation().isEmpty()
        ? scan.query.range()
        : scan.query
            .range()
            .getPartThrough(page.rows().get(rowCount - 1).key(), scan.query.isReverse());
  }

  private static ScanQuery createQuery(SplittableRandom random) {
    ScanQuery query = QUERY.withLimit(1 + random.nextInt(3)).withReverse(random.nextInt(4) == 0);
    byte[] bound = createKey(random.nextInt(KEY_COUNT)).getSort();
    return switch (random.nextInt(4)) {
      case 0 -> query.withStart(bound);
      case 1 -> query.withEnd(bound);
      default -> query;
    };
  }

  private void serveRequest(Call call) {
    cluster.calls.clear();
    if (call.getRequest() instanceof Request.Prepare prepare) {
      validatedScans.addAll(prepare.scans());
      call.sendReply(new Reply.StateReply(createVote(5)));
    } else if (call.getRequest() instanceof Request.Scan scan) {
      List<ScannedRow> rows =
          listRows(storedRows, scan.range(), scan.isReverse()).stream()
              .limit(scan.maxRowCount())
              .map(
                  row ->
                      new ScannedRow(row.getKey(), 1, TaggedValues.encodeByteString(new byte[1])))
              .toList();
      sentRowCount += rows.size();
      Key lastKey = rows.size() < scan.maxRowCount() ? null : rows.get(rows.size() - 1).key();
      call.sendReply(new Reply.ScanReply(rows, lastKey, 1, 20));
    }
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    while (!future.isDone()) {
      loop.advanceMillis(1);
    }
    return future.join();
  }

  private static List<Map.Entry<Key, Byte>> listRows(
      NavigableMap<Key, Byte> rows, ScanRange range, boolean isReverse) {
    return (isReverse ? rows.descendingMap() : rows)
        .entrySet().stream()
            .filter(row -> range.contains(row.getKey()))
            .map(row -> Map.entry(row.getKey(), row.getValue()))
            .toList();
  }

  private static Key createKey(int sort) {
    return KEY_1.withSort(new byte[] {(byte) (sort >> 8), (byte) sort});
  }
}
