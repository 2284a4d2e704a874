package io.intervalkv.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class AccessListTest {
  private static final AccessList READER =
      AccessList.EMPTY.withGrant("a", "bins", AccessLevel.READ);

  @Test
  void keepsANameRestrictedAfterItsLastGrantAndItsReadmission() {
    AccessList list =
        READER
            .withGrant("a", "bins", AccessLevel.NONE)
            .withRevocation("a", true)
            .withRevocation("a", false);
    assertThat(list.getEntry("a")).isEqualTo(new AccessList.Entry(Map.of(), false));
    assertThat(list.getEntry("b").isUnrestricted()).isTrue();
    assertThat(list.withRevocation("b", true).withRevocation("b", false)).isEqualTo(list);
  }

  @Test
  void refusesChangesThatWouldNotHaveTheirApparentEffect() {
    assertThatThrownBy(() -> READER.withGrant("b", "bins", AccessLevel.NONE))
        .hasMessageContaining("has never had a grant");
    assertThatThrownBy(
            () ->
                READER
                    .withGrant("a", AccessList.ALL_NAMESPACES, AccessLevel.READ)
                    .withGrant("a", "other", AccessLevel.NONE))
        .hasMessageContaining("has a grant for all namespaces");
    assertThatThrownBy(
            () -> READER.withRevocation("a", true).withGrant("a", "bins", AccessLevel.READ))
        .hasMessageContaining("is revoked");
    assertThatThrownBy(() -> READER.withGrant("a", Key.IDEMPOTENCY_NAMESPACE, AccessLevel.READ))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> READER.withRevocation("", true))
        .hasMessageContaining("length of the name");
  }

  @Test
  void limitsGrantsButNotRevocations() {
    assertThatThrownBy(() -> addGrants(65, index -> "a", index -> "n" + index))
        .hasMessageContaining("limit is 64");
    assertThatThrownBy(() -> addGrants(66, index -> "a" + index, index -> "n".repeat(4000)))
        .hasMessageContaining("size in bytes of all grants");
    AccessList list = addGrants(65, index -> "a" + index, index -> "n".repeat(4000));
    for (int index = 0; index < 20; index++) {
      list = list.withRevocation("b".repeat(200) + index, true);
    }
    assertThat(list.encodeToBytes()).hasSizeGreaterThan(AccessList.MAX_ENCODED_BYTES);
    assertThat(AccessList.decode(new BinaryReader(list.encodeToBytes()))).isEqualTo(list);
  }

  @Test
  void attributesAnIdToItsCreatorAndRarelyToAnotherName() {
    long seed = OwnedIds.computeSeed("a");
    long otherSeed = OwnedIds.computeSeed("b");
    long[] ids =
        new SplittableRandom(1).longs(1 << 20).map(bits -> OwnedIds.createId(bits, seed)).toArray();
    assertThat(Arrays.stream(ids).allMatch(id -> OwnedIds.isOwned(id, seed))).isTrue();
    assertThat(Arrays.stream(ids).filter(id -> OwnedIds.isOwned(id, otherSeed)).count())
        .isLessThan(40);
  }

  private static AccessList addGrants(
      int count, IntFunction<String> names, IntFunction<String> namespaces) {
    AccessList list = AccessList.EMPTY;
    for (int index = 0; index < count; index++) {
      list = list.withGrant(names.apply(index), namespaces.apply(index), AccessLevel.READ);
    }
    return list;
  }
}
