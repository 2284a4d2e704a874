package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.storage.state.StoredRow;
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

  private static CachedRow createRow(Key key) {
    CachedRow row = new CachedRow(key);
    row.addLatestRow(StoredRow.createRow(1, new byte[500]));
    return row;
  }
}
