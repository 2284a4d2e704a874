package io.intervalkv.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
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
        .isEqualTo(Integer.parseUnsignedInt(expectedHex, 16))
        .isEqualTo(Key.computeHashPosition(Key.of(partition).getPartition()));
  }

  @ParameterizedTest
  @CsvSource({
    "default,false",
    "intervalkv,false",
    "intervalkv.,true",
    "intervalkv.idempotency,true",
    "intervalkv.requests,true",
    "intervalkv-backup,false",
    "my.intervalkv.,false"
  })
  void detectsReservedNamespaces(String namespace, boolean isExpected) {
    assertThat(Key.of(".intervalkv.").withNamespace(namespace).isInReservedNamespace())
        .isEqualTo(isExpected);
  }

  @Test
  void acceptsTheNamespaceOfIdempotencyRowsOnlyAsItsAbbreviation() {
    Key key = Key.of("k").withNamespace(Key.IDEMPOTENCY_NAMESPACE);
    assertThat(key.encodeToBytes()).containsExactly(1, 0xFF, 1, 'k', 0);
    assertThat(Key.decode(new BinaryReader(key.encodeToBytes())).getNamespace())
        .isEqualTo(Key.IDEMPOTENCY_NAMESPACE);

    byte[] spelled = Key.of("k").withNamespace("intervalkv.requestz").encodeToBytes();
    spelled[Key.IDEMPOTENCY_NAMESPACE.length()] = 's';
    assertThatThrownBy(() -> Key.decode(new BinaryReader(spelled)))
        .hasMessageContaining("abbreviation");
  }

  @Test
  void createsAPartitionAtAnyHashPosition() {
    for (int position : new int[] {0, 1, -1, Integer.MIN_VALUE, 0x12345678}) {
      assertThat(Key.of(Key.createPartitionAt(position)).getHashPosition()).isEqualTo(position);
    }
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
    assertThat(Arrays.stream(keyCounts))
        .allSatisfy(keyCount -> assertThat(keyCount).isBetween(9_500, 10_500));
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

  /** A second encoding of one key would be unequal to the first, and so escape its holds. */
  @ParameterizedTest
  @CsvSource({
    "8000016100,shortest form",
    "0081006100,shortest form",
    "0764656661756c74016100,namespace",
    "01fe016100,namespace",
    "02ffff016100,namespace",
    "02c181016100,namespace"
  })
  void refusesEncodingThatIsNotCanonical(String encodingHex, String expectedCause) {
    BinaryReader reader = new BinaryReader(HexFormat.of().parseHex(encodingHex));
    assertThatThrownBy(() -> Key.decode(reader))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,0,0", "63,127,128", "64,128,127", "500,1500,1500"})
  void decodesPartsWithShortAndLongLengths(
      int characterCount, int partitionLength, int sortLength) {
    byte[] partition = new byte[partitionLength];
    byte[] sort = new byte[sortLength];
    Arrays.fill(partition, (byte) 1);
    Arrays.fill(sort, (byte) 2);
    Key key = Key.of("é".repeat(characterCount), partition, sort);
    Key decoded = Key.decode(new BinaryReader(key.encodeToBytes()));
    assertThat(decoded).isEqualTo(key).hasSameHashCodeAs(key);
    assertThat(decoded.getNamespace()).isEqualTo("é".repeat(characterCount));
    assertThat(decoded.getPartition()).isEqualTo(partition);
    assertThat(decoded.getSort()).isEqualTo(sort);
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
