package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.storage.state.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 5000, 100_000, 3_000_000})
  void returnsLatestEntryOrNone(int budgetBytes) {
    SplittableRandom random = new SplittableRandom(budgetBytes);
    RowCache cache = new RowCache(budgetBytes);
    long[] ownerIds = {cache.createOwnerId(), cache.createOwnerId()};
    Map<List<Object>, List<StoredRow>> histories = new HashMap<>();

    int hitCount = 0;
    for (int version = 1; version <= 50_000; version++) {
      long ownerId = ownerIds[random.nextInt(2)];
      Key key =
          Key.of("k".repeat(random.nextInt(3)), "s" + random.nextInt(1 + random.nextInt(300)));
      List<StoredRow> history =
          histories.computeIfAbsent(
              List.of(ownerId, key), _ -> new ArrayList<>(List.of(StoredRow.NONE)));
      StoredRow expected = history.getLast();
      CachedRow actual = new CachedRow(key);
      cache.prefetchBucket(ownerId, key);
      cache.prefetchHeader(ownerId, key);
      cache.loadRow(ownerId, actual);
      cache.prefetchValue(actual);
      cache.prefetchReplacement(ownerId, actual);
      if (actual.isLoaded()) {
        hitCount++;
        assertThat(cache.retainValue(actual))
            .isEqualTo(expected.value() != null || expected.isAbsent());
        if (cache.retainValue(actual)) {
          assertThat(readValue(cache, actual)).isEqualTo(expected.value());
        }
        cache.copyValue(actual);
        assertThat(actual.getVersion()).isEqualTo(expected.version());
        assertThat(actual.getValueLength()).isEqualTo(expected.valueLength());
        assertThat(actual.getValue()).isEqualTo(expected.value());
        verifySuccessors(cache, actual, history);
      } else {
        // The older versions were dropped with the entry.
        history.subList(0, history.size() - 1).clear();
        actual.loadFromStore(expected);
      }
      if (random.nextInt(4) == 0) {
        cache.storeRow(ownerId, actual);
        continue;
      }
      byte[] value = new byte[random.nextInt(1 << random.nextInt(11))];
      random.nextBytes(value);
      history.add(
          switch (random.nextInt(5)) {
            case 0 -> StoredRow.createRow(version, null);
            case 1 -> new StoredRow(version, 1 << 20, null);
            default -> StoredRow.createRow(version, value);
          });
      cache.storeSuccessor(ownerId, actual, history.getLast());
    }
    assertThat(hitCount).isGreaterThanOrEqualTo(Math.min(budgetBytes / 100, 45_000));
  }

  private static void verifySuccessors(RowCache cache, CachedRow row, List<StoredRow> history) {
    List<StoredRow> rowsByAge = history.reversed();
    for (int age = 1; age < Math.min(rowsByAge.size(), 8); age++) {
      assertThat(cache.findSuccessorVersion(row, rowsByAge.get(age).version(), 0))
          .isEqualTo(age <= 6 ? rowsByAge.get(age - 1).version() : RowCache.STALE);
    }
  }

  @Test
  void keepsSixOlderVersionsWhileValueGrows() {
    RowCache cache = new RowCache(100_000);
    long ownerId = cache.createOwnerId();
    CachedRow writtenRow = createRow(Key.of("key"));
    for (int version = 2; version <= 8; version++) {
      cache.storeSuccessor(
          ownerId, writtenRow, StoredRow.createRow(version, new byte[version / 2]));
    }
    CachedRow row = new CachedRow(writtenRow.getKey());
    cache.loadRow(ownerId, row);
    assertThat(
            LongStream.rangeClosed(1, 8)
                .map(version -> cache.findSuccessorVersion(row, version, 0)))
        .containsExactly(RowCache.STALE, 3L, 4L, 5L, 6L, 7L, 8L, RowCache.CURRENT);
  }

  @Test
  void keepsEntryThatIsStoredAgainWhenItIsAboutToExpire() {
    RowCache cache = new RowCache(100_000);
    long ownerId = cache.createOwnerId();
    Key hotKey = Key.of("hot");
    cache.storeRow(ownerId, createRow(hotKey));
    for (int index = 0; index < 10_000; index++) {
      cache.storeRow(ownerId, createRow(Key.of("cold" + index)));
      CachedRow row = new CachedRow(hotKey);
      cache.loadRow(ownerId, row);
      assertThat(row.isLoaded()).isTrue();
      if (!row.isCached) {
        cache.storeRow(ownerId, row);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsValueOfLoadedRowOnlyIfItIsUsed(boolean isUsed) {
    RowCache cache = new RowCache(100_000);
    long ownerId = cache.createOwnerId();
    byte[] value = new byte[100];
    Arrays.fill(value, (byte) 7);
    CachedRow storedRow = new CachedRow(Key.of("pinned"));
    storedRow.loadFromStore(StoredRow.createRow(1, value));
    cache.storeRow(ownerId, storedRow);
    CachedRow row = new CachedRow(storedRow.getKey());
    cache.loadRow(ownerId, row);

    for (int index = 0; index < 1000; index++) {
      cache.storeRow(ownerId, createRow(Key.of("cold" + index)));
      if (isUsed) {
        assertThat(cache.retainValue(row)).isTrue();
        assertThat(readValue(cache, row)).isEqualTo(value);
      }
    }

    assertThat(cache.retainValue(row)).isEqualTo(isUsed);
    cache.copyValue(row);
    assertThat(row.getValue()).isEqualTo(isUsed ? value : null);
    assertThat(row.needsCaching()).isEqualTo(isUsed);
  }

  private static byte[] readValue(RowCache cache, CachedRow row) {
    BinaryWriter writer = new BinaryWriter();
    writer.setFormatVersion(FormatRange.SUPPORTED.maxVersion());
    cache.encodeValue(row, writer);
    return new BinaryReader(writer.toByteArray()).readNullableBytes();
  }

  private static CachedRow createRow(Key key) {
    CachedRow row = new CachedRow(key);
    row.loadFromStore(StoredRow.createRow(1, new byte[500]));
    return row;
  }
}
