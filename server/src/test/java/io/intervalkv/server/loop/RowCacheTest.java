package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.state.StoredRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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
    Map<List<Object>, CachedRow> expectedRows = new HashMap<>();
    int hitCount = 0;
    for (int version = 1; version <= 50_000; version++) {
      long ownerId = ownerIds[random.nextInt(2)];
      Key key =
          Key.of("k".repeat(random.nextInt(3)), "s" + random.nextInt(1 + random.nextInt(300)));
      CachedRow expected =
          expectedRows.computeIfAbsent(List.of(ownerId, key), _ -> new CachedRow(key));
      CachedRow actual = new CachedRow(key);
      cache.loadRow(ownerId, actual);
      if (actual.isLoaded()) {
        hitCount++;
        byte[] expectedValue = expected.getLatestRow().value();
        assertThat(cache.retainValue(actual))
            .isEqualTo(expectedValue != null || expected.getLatestRow().isAbsent());
        if (cache.retainValue(actual)) {
          assertThat(readValue(cache, actual)).isEqualTo(expectedValue);
        }
        cache.copyValue(actual);
        assertThat(actual.getLatestRow().version()).isEqualTo(expected.getLatestRow().version());
        assertThat(actual.getLatestRow().valueLength())
            .isEqualTo(expected.getLatestRow().valueLength());
        assertThat(actual.getLatestRow().value()).isEqualTo(expected.getLatestRow().value());
        assertThat(actual.getOlderVersions()).isEqualTo(expected.getOlderVersions());
      }
      byte[] value = new byte[random.nextInt(1 << random.nextInt(11))];
      random.nextBytes(value);
      expected.addLatestRow(
          switch (random.nextInt(5)) {
            case 0 -> StoredRow.createRow(version, null);
            case 1 -> new StoredRow(version, 1 << 20, null);
            default -> StoredRow.createRow(version, value);
          });
      cache.storeRow(ownerId, expected);
    }
    assertThat(hitCount).isGreaterThanOrEqualTo(Math.min(budgetBytes / 100, 45_000));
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
    storedRow.addLatestRow(StoredRow.createRow(1, value));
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
    assertThat(row.getLatestRow().value()).isEqualTo(isUsed ? value : null);
    assertThat(row.needsCaching()).isEqualTo(isUsed);
  }

  private static byte[] readValue(RowCache cache, CachedRow row) {
    BinaryWriter writer = new BinaryWriter();
    cache.encodeValue(row, writer);
    return new BinaryReader(writer.toByteArray()).readNullableBytes();
  }

  private static CachedRow createRow(Key key) {
    CachedRow row = new CachedRow(key);
    row.addLatestRow(StoredRow.createRow(1, new byte[500]));
    return row;
  }
}
