package io.intervalkv.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ShipmentId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutageRecordTest {
  @Test
  void countsOnlyConflictsWithTheCommitsAtTheStartOfTheOutage() {
    OutageRecord record =
        new OutageRecord(
            List.of(createEntry(5000, 1, 2), createEntry(5200, 3, 4), createEntry(9000, 5, 6)),
            List.of(
                createEntry(10_000, 10, 1),
                createEntry(10_000, 4, 10),
                createEntry(10_000, 10, 2),
                createEntry(10_000, 5, 10)));

    assertThat(record.countHeldKeyFailures()).isEqualTo(2);
    assertThat(record.countUnknownRequestsBySecond()).isEqualTo(Map.of(5L, 2L, 9L, 1L));
  }

  private static OutageRecord.Entry createEntry(
      long arrivalMillis, int writtenIndex, int readIndex) {
    return new OutageRecord.Entry(
        arrivalMillis,
        new Booking(new ShipmentId(0, 0), new int[] {writtenIndex, readIndex}, 1, 0));
  }
}
