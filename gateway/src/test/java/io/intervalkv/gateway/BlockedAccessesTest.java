package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ScanQuery;
import io.intervalkv.gateway.KeyAccess.Kind;
import io.intervalkv.protocol.Key;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedAccessesTest {
  private final BlockedAccesses accesses = new BlockedAccesses();

  @Test
  void blocksTheCommonKeysOfSlowReadsAfterTwoUpdates() {
    var reads =
        List.of(
            createOperation(Kind.READ, "free1", "held1"),
            createOperation(Kind.READ, "free2", "held1"),
            createOperation(Kind.READ, "free3", "held2"));
    accesses.updateGroups(reads);
    assertThat(reads).noneMatch(accesses::isBlocked);

    accesses.updateGroups(reads);
    assertThat(reads).allMatch(accesses::isBlocked);
    assertThat(accesses.isBlocked(createOperation(Kind.READ, "free4", "held1"))).isTrue();
    assertThat(accesses.isBlocked(createOperation(Kind.READ, "free1", "free2", "free3"))).isFalse();
    assertThat(accesses.isBlocked(createOperation(Kind.ADD, "held1"))).isFalse();

    accesses.updateGroups(List.of());
    assertThat(accesses.isEmpty()).isTrue();
  }

  @Test
  void blocksOnlyEqualScansIfAnotherScanOfThePartitionCompletes() {
    var scans = List.of(createScan(1), createScan(2));
    accesses.updateGroups(scans);
    accesses.updateGroups(scans);
    assertThat(accesses.isBlocked(createScan(3))).isTrue();

    accesses.recordCompletion(createScan(3));
    accesses.updateGroups(scans);
    assertThat(scans).allMatch(accesses::isBlocked);
    assertThat(accesses.isBlocked(createScan(4))).isFalse();
  }

  @Test
  void doesNotBlockAContendedKeyWhileItsOperationsComplete() {
    var read = createOperation(Kind.UPDATE_READ, "key");
    for (int count = 0; count < 3; count++) {
      accesses.updateGroups(List.of(read, read));
      assertThat(accesses.isBlocked(read)).isFalse();
      accesses.recordCompletion(read);
    }
  }

  private static List<KeyAccess> createOperation(Kind kind, String... partitions) {
    return Arrays.stream(partitions)
        .map(partition -> new KeyAccess(kind, Key.of(partition)))
        .toList();
  }

  private static List<KeyAccess> createScan(int startSort) {
    return KeyAccess.listScanAccesses(
        ScanQuery.of(Key.of("partition")).withStart(new byte[] {(byte) startSort}));
  }
}
