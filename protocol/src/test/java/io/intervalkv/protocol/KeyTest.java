package io.intervalkv.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTest {
  /** The expected values come from an independent implementation. Stored rows depend on them. */
  @ParameterizedTest
  @CsvSource({
    "'',00000000",
    "a,ead78e20",
    "123456789,ac7081cc",
    "bin/17,d4d9fcc4",
    "größe,ef7b3b0d"
  })
  void computesGoldenHashPositions(String partition, String expectedHex) {
    assertThat(Key.of(partition).getHashPosition())
        .isEqualTo(Integer.parseUnsignedInt(expectedHex, 16));
  }

  @Test
  void hashesOnlyThePartitionKey() {
    assertThat(Key.of("bin/17", "shelf").withNamespace("depot").getHashPosition())
        .isEqualTo(Key.of("bin/17").getHashPosition());
  }

  @Test
  void spreadsSequentialKeysEvenly() {
    int[] keyCounts = new int[16];
    for (int index = 0; index < 160_000; index++) {
      keyCounts[Key.of("bin/" + index).getHashPosition() >>> 28]++;
    }
    assertThat(Arrays.stream(keyCounts)).allSatisfy(n -> assertThat(n).isBetween(9_500, 10_500));
  }

  @Test
  void limitsTheSumOfAllParts() {
    int partitionBytes = Limits.MAX_KEY_BYTES - Key.DEFAULT_NAMESPACE.length();
    Key largestKey = Key.of(new byte[partitionBytes]);
    assertThat(largestKey.getSizeBytes()).isEqualTo(Limits.MAX_KEY_BYTES);
    assertThatThrownBy(() -> Key.of(new byte[partitionBytes], new byte[1]))
        .isInstanceOf(LimitExceededException.class)
        .hasMessage("key size in bytes is 4097, but the limit is 4096");
    assertThatThrownBy(() -> largestKey.withNamespace("éééé"))
        .isInstanceOf(LimitExceededException.class);
  }

  @Test
  void refusesEmptyNamespaceAndUnpairedSurrogates() {
    assertThatThrownBy(() -> Key.of("a").withNamespace("")).hasMessage("namespace is empty");
    assertThatThrownBy(() -> Key.of("a\uD800")).hasMessageContaining("surrogate at index 1");
    assertThatThrownBy(() -> Key.of("a").withNamespace("\uDC00")).hasMessageContaining("surrogate");
    assertThat(Key.of("\uD83D\uDE9A").getPartition()).hasSize(4);
  }

  @Test
  void ordersByNamespaceThenUnsignedBytes() {
    List<Key> orderedKeys =
        List.of(
            Key.of(""),
            Key.of("a"),
            Key.of("a", "b"),
            Key.of("a", "é"),
            Key.of("ab"),
            Key.of("é"),
            Key.of("").withNamespace("z"));
    assertThat(orderedKeys).isSorted().doesNotHaveDuplicates();
    assertThat(new TreeSet<>(orderedKeys)).hasSameSizeAs(orderedKeys);
  }

  @Test
  void sharesNoArrayWithItsCaller() {
    byte[] partition = {'a'};
    Key key = Key.of(partition);
    partition[0] = 'b';
    key.getPartition()[0] = 'c';
    assertThat(key).isEqualTo(Key.of("a")).hasSameHashCodeAs(Key.of("a"));
  }

  @Test
  void escapesUnprintableBytesInText() {
    assertThat(Key.of("a\n\"", "é").withNamespace("n"))
        .hasToString("\"n\":\"a\\x0a\\x22\"/\"\\xc3\\xa9\"");
  }
}
