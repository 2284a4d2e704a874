package io.intervalkv.bench.measurement;

import io.intervalkv.bench.verification.LoggedRequest;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ShardLayout;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Measures failover as clients see it. A <em>stall</em> is an interval in which some client had an
 * outstanding request with a key on a shard, and no such request committed. It is computed after
 * the run, from the logs of all client processes, with a resolution of 1 ms.
 */
public final class ShardStalls {
  /** One stall. */
  public record Stall(int shardId, int durationMillis) {}

  /** Bit {@code i} describes millisecond {@code i} of the measured period. */
  private record ShardActivity(BitSet outstanding, BitSet committed) {}

  private final ShardLayout layout;
  private final long originNanos;
  private final int seconds;
  private final Map<Integer, ShardActivity> activityByShard = new HashMap<>();

  /**
   * @param originNanos the start of the measured period, on the clock of the logs
   */
  public ShardStalls(ShardLayout layout, long originNanos, int seconds) {
    this.layout = layout;
    this.originNanos = originNanos;
    this.seconds = seconds;
  }

  public void addRequest(LoggedRequest entry) {
    if (entry.endNanos() - originNanos < 0) {
      return;
    }
    Booking booking = entry.request().booking();
    addInterval(layout.findShipmentShard(booking.shipmentId()), entry);
    for (int resourceIndex : booking.resourceIndexes()) {
      addInterval(layout.findResourceShard(resourceIndex), entry);
    }
  }

  /** Returns the input of another machine's {@link #addEncodedActivity}. */
  public byte[] encodeActivity() throws IOException {
    BinaryWriter writer = new BinaryWriter();
    activityByShard.forEach(
        (shardId, activity) -> {
          writer.writeInt(shardId);
          writer.writeBytes(activity.outstanding().toByteArray());
          writer.writeBytes(activity.committed().toByteArray());
        });
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(bytes, deflater)) {
      output.write(writer.getBuffer(), 0, writer.getSize());
    }
    return bytes.toByteArray();
  }

  /** Has the effect of adding the other machine's requests. */
  public void addEncodedActivity(byte[] bytes) throws IOException {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      for (BinaryReader reader = new BinaryReader(input.readAllBytes()); reader.hasRemaining(); ) {
        ShardActivity activity = getActivity(reader.readInt());
        activity.outstanding().or(BitSet.valueOf(reader.readBytes()));
        activity.committed().or(BitSet.valueOf(reader.readBytes()));
      }
    }
  }

  /** Returns the longest stall that began in each measured second. */
  public List<Stall> findLongestStallBySecond() {
    Stall[] stalls = new Stall[seconds];
    Arrays.fill(stalls, new Stall(0, 0));
    activityByShard.forEach(
        (shardId, activity) -> {
          BitSet stalled = (BitSet) activity.outstanding().clone();
          stalled.andNot(activity.committed());
          int startMillis = stalled.nextSetBit(0);
          while (startMillis >= 0 && startMillis / 1000 < seconds) {
            int endMillis = stalled.nextClearBit(startMillis);
            if (endMillis - startMillis > stalls[startMillis / 1000].durationMillis()) {
              stalls[startMillis / 1000] = new Stall(shardId, endMillis - startMillis);
            }
            startMillis = stalled.nextSetBit(endMillis);
          }
        });
    return List.of(stalls);
  }

  private void addInterval(int shardId, LoggedRequest entry) {
    ShardActivity activity = getActivity(shardId);
    int endMillis = convertToMillis(entry.endNanos());
    activity.outstanding().set(convertToMillis(entry.startNanos()), endMillis);
    if (entry.outcome() == LoggedRequest.Outcome.COMMITTED) {
      activity.committed().set(endMillis);
    }
  }

  private ShardActivity getActivity(int shardId) {
    return activityByShard.computeIfAbsent(
        shardId, _ -> new ShardActivity(new BitSet(), new BitSet()));
  }

  private int convertToMillis(long timeNanos) {
    return (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(timeNanos - originNanos));
  }
}
