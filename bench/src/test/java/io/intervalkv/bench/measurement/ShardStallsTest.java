package io.intervalkv.bench.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.bench.measurement.ShardStalls.Stall;
import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.verification.LoggedRequest.Outcome;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.bench.workload.ShardLayout;
import io.intervalkv.bench.workload.ShipmentId;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardStallsTest {
  /**
   * Resource {@code i} is on shard {@code i}, and each shipment on the shard of its client index.
   */
  private static final ShardLayout LAYOUT =
      new ShardLayout() {
        @Override
        public int getShardCount() {
          return 3;
        }

        @Override
        public int findResourceShard(int resourceIndex) {
          return resourceIndex;
        }

        @Override
        public int findShipmentShard(ShipmentId shipmentId) {
          return shipmentId.clientIndex();
        }
      };

  private ShardStalls stalls = new ShardStalls(LAYOUT, 0, 3);

  @Test
  void measuresIntervalsWithOutstandingRequestsAndNoCommit() {
    addRequest(1, 2, 100, 400, Outcome.NOT_COMMITTED);
    addRequest(1, 2, 300, 700, Outcome.COMMITTED);
    addRequest(1, 1, 450, 455, Outcome.COMMITTED);
    addRequest(2, 2, 2500, 2505, Outcome.COMMITTED);

    assertThat(stalls.findLongestStallBySecond())
        .containsExactly(new Stall(2, 600), new Stall(0, 0), new Stall(2, 5));
  }

  @Test
  void combinesRequestsOfSeveralMachines() throws IOException {
    addRequest(2, 2, 100, 400, Outcome.NOT_COMMITTED);
    byte[] firstActivity = stalls.encodeActivity();
    stalls = new ShardStalls(LAYOUT, 0, 3);
    addRequest(2, 2, 590, 600, Outcome.COMMITTED);
    byte[] secondActivity = stalls.encodeActivity();
    stalls = new ShardStalls(LAYOUT, 0, 3);
    addRequest(2, 2, 300, 700, Outcome.COMMITTED);

    stalls.addEncodedActivities(List.of(firstActivity, secondActivity));
    assertThat(stalls.findLongestStallBySecond().getFirst()).isEqualTo(new Stall(2, 500));
  }

  private void addRequest(
      int shipmentShard, int resourceShard, long startMillis, long endMillis, Outcome outcome) {
    Booking booking =
        new Booking(new ShipmentId(shipmentShard, 0), new int[] {resourceShard}, 1, 0);
    stalls.addRequest(
        new LoggedRequest(
            new ReservationRequest(booking, false),
            0,
            outcome,
            0,
            "",
            startMillis * 1_000_000,
            endMillis * 1_000_000,
            List.of()));
  }
}
