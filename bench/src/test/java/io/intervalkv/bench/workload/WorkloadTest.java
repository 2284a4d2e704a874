package io.intervalkv.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private record PseudorandomLayout(int shardCount) implements ShardLayout {
    @Override
    public int getShardCount() {
      return shardCount;
    }

    @Override
    public int findResourceShard(int resourceIndex) {
      return new SplittableRandom(resourceIndex).nextInt(shardCount);
    }

    @Override
    public int findShipmentShard(ShipmentId shipmentId) {
      return shipmentId.sequence() % shardCount;
    }
  }

  @Test
  void predictsOverloadedKeysFromWeights() {
    ReservationParameters parameters = new ReservationParameters(1, 1, 1_000_000, 1, 0.99);

    // 5,000/s * 3.5 writes * 0.535 / H(20,000, 0.99) = 852 writes/s for rank 1, and 62.5 for rank
    // 14.
    assertThat(OverloadedKeys.computeOverloadedKeys(parameters, 5000, 60).count()).isEqualTo(14);
    HotSet hotSet = HotSet.computeHotSet(1, 1_000_000, 0);
    assertThat(List.of(13, 14))
        .map(
            rank ->
                new OverloadedKeys(14)
                    .isTouchedBy(
                        new Booking(
                            new ShipmentId(0, 0), new int[] {hotSet.getResourceIndex(rank)}, 0, 0),
                        hotSet))
        .containsExactly(true, false);
  }

  @Test
  void generatesSpecifiedMixOfRequests() {
    int resourceCount = 2_000_000;
    ShardLayout layout = new PseudorandomLayout(12);
    RequestMix mix = new RequestMix(createGenerator(resourceCount, layout, 0.45));
    ArrivalSchedule schedule = new ArrivalSchedule(new SplittableRandom(1), 5000, 0, 30);
    Map<ShipmentId, Long> bookingTimes = new HashMap<>();
    int[] countsByKeyCount = new int[13];
    long writeCount = 0;
    long hotWriteCount = 0;
    int releaseCount = 0;
    for (long nanos; (nanos = schedule.generateArrivalNanos()) != ArrivalSchedule.END; ) {
      HotSet hotSet = HotSet.computeHotSet(1, resourceCount, nanos / 1_000_000 + 5000);
      ReservationRequest request = mix.generateRequest(nanos, hotSet);
      Booking booking = request.booking();
      writeCount += booking.getWriteCount();
      hotWriteCount += booking.countHotWrites(hotSet);
      if (request.isRelease()) {
        releaseCount++;
        assertThat(nanos - bookingTimes.get(booking.shipmentId())).isLessThan(1_000_000_000);
        continue;
      }
      bookingTimes.put(booking.shipmentId(), nanos);
      mix.scheduleRelease(booking, nanos);
      int keyCount = booking.resourceIndexes().length + 1;
      countsByKeyCount[keyCount]++;
      BitSet shards = new BitSet();
      shards.set(layout.findShipmentShard(booking.shipmentId()));
      Arrays.stream(booking.resourceIndexes()).map(layout::findResourceShard).forEach(shards::set);
      assertThat(shards.cardinality()).isEqualTo(keyCount);
      assertThat(booking.getWriteCount()).isBetween(3, keyCount);
    }

    int bookingCount = bookingTimes.size();
    assertThat(bookingCount + releaseCount).isEqualTo(150_000);
    assertThat((double) releaseCount / bookingCount).isBetween(0.87, 0.91);
    assertThat((double) hotWriteCount / writeCount).isBetween(0.40, 0.42);
    for (int keyCount = 3; keyCount <= 12; keyCount++) {
      assertThat((double) countsByKeyCount[keyCount] / bookingCount).isBetween(0.09, 0.11);
    }
  }

  @ParameterizedTest
  @CsvSource({"11,12,0", "11,1,0.45", "1000,300,0.99", "1000,12,5"})
  void picksDistinctResourcesFromSmallKeySpaces(int resourceCount, int shardCount, double skew) {
    BookingGenerator generator =
        createGenerator(resourceCount, new PseudorandomLayout(shardCount), skew);
    for (int count = 0; count < 500; count++) {
      int[] resourceIndexes =
          generator.generateBooking(HotSet.computeHotSet(1, resourceCount, 0)).resourceIndexes();
      assertThat(resourceIndexes).doesNotHaveDuplicates();
      assertThat(Arrays.stream(resourceIndexes)).allMatch(i -> i >= 0 && i < resourceCount);
    }
  }

  @Test
  void picksHotResourcesByZipfRank() {
    HotSet hotSet = HotSet.computeHotSet(1, 50_000, 0);
    BookingGenerator generator = createGenerator(50_000, new PseudorandomLayout(300), 0.5);
    int[] pickCounts = new int[50_000];
    for (int count = 0; count < 100_000; count++) {
      Arrays.stream(generator.generateBooking(hotSet).resourceIndexes())
          .forEach(index -> pickCounts[index]++);
    }
    assertThat(
            (double) pickCounts[hotSet.getResourceIndex(0)]
                / pickCounts[hotSet.getResourceIndex(15)])
        .isBetween(3.6, 4.4);
  }

  @Test
  void movesHotSetEveryTenSeconds() {
    HotSet hotSet = HotSet.computeHotSet(-3, 1010, 20_000);
    HotSet nextHotSet = HotSet.computeHotSet(-3, 1010, 30_000);
    int[] hotIndexes = IntStream.range(0, 1010).filter(hotSet::contains).toArray();

    assertThat(HotSet.computeHotSet(-3, 1010, 29_999)).isEqualTo(hotSet);
    assertThat(IntStream.range(0, 20).map(hotSet::getResourceIndex).toArray())
        .containsExactlyInAnyOrder(hotIndexes);
    assertThat(Arrays.stream(hotIndexes)).noneMatch(nextHotSet::contains);
  }

  @Test
  void rampsArrivalsDuringWarmup() {
    ArrivalSchedule schedule = new ArrivalSchedule(new SplittableRandom(1), 300, 4, 2);
    List<Long> times = new ArrayList<>();
    int[] countsBySecond = new int[6];
    for (long nanos; (nanos = schedule.generateArrivalNanos()) != ArrivalSchedule.END; ) {
      times.add(nanos);
      countsBySecond[(int) (nanos / 1_000_000_000)]++;
    }
    assertThat(times).isSorted();
    assertThat(countsBySecond).containsExactly(33, 133, 300, 300, 300, 300);
  }

  private static BookingGenerator createGenerator(
      int resourceCount, ShardLayout layout, double skew) {
    return new BookingGenerator(
        new ReservationParameters(1, 1, resourceCount, 1, skew),
        layout,
        0,
        new SplittableRandom(1));
  }
}
