package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowBufferTest {
  private final RowBuffer rows = new RowBuffer(new SlabPool());

  @Test
  void visitsKeysByNamespaceAndThenByHashPosition() {
    List<Key> keys = addTwoVersions(3);
    keys.sort(
        Comparator.comparing(Key::getNamespace)
            .thenComparing(Key::getHashPosition, Integer::compareUnsigned));
    assertThat(listVisitedKeys()).isEqualTo(keys);
  }

  @Test
  void visitsEachKeyOnceIfNamespacesShareTheirNumber() {
    List<Key> keys = addTwoVersions(20);
    assertThat(listVisitedKeys()).containsExactlyInAnyOrderElementsOf(keys);
  }

  private List<Key> addTwoVersions(int namespaceCount) {
    List<Key> keys = new ArrayList<>();
    for (int index = 0; index < 30 * namespaceCount; index++) {
      byte[] partition = {(byte) (index / namespaceCount)};
      keys.add(Key.of("n" + index % namespaceCount, partition, new byte[0]));
    }
    RowSlice row = new RowSlice();
    for (row.version = 1; row.version <= 2; row.version++) {
      for (Key key : keys) {
        row.key.wrapBytes(key.encodeToBytes(), 0);
        rows.addRow(row, RowBuffer.computeHash(row.key, key.getHashPosition()));
      }
    }
    return keys;
  }

  private List<Key> listVisitedKeys() {
    List<Key> keys = new ArrayList<>();
    EncodedKey key = new EncodedKey();
    rows.visitKeys(
        (addresses, startIndex, endIndex) -> {
          assertThat(endIndex - startIndex).isEqualTo(2);
          assertThat(rows.getVersion(addresses[startIndex])).isEqualTo(2);
          rows.wrapKey(addresses[startIndex], key);
          keys.add(key.toKey());
        });
    return keys;
  }
}
