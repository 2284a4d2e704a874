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
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  private record ShardActivity(int shardId, BitSet outstanding, BitSet committed) {
    void addInterval(int startMillis, int endMillis, boolean isCommitted) {
      outstanding.set(startMillis, endMillis);
      if (isCommitted) {
        committed.set(endMillis);
      }
    }
  }

  private final ShardLayout layout;
  private final long originNanos;
  private final int seconds;
  private final List<ShardActivity> activities = new ArrayList<>();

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
    int startMillis = convertToMillis(entry.startNanos());
    int endMillis = convertToMillis(entry.endNanos());
    boolean isCommitted = entry.outcome() == LoggedRequest.Outcome.COMMITTED;
    getActivity(layout.findShipmentShard(booking.shipmentId()))
        .addInterval(startMillis, endMillis, isCommitted);
    for (int resourceIndex : booking.resourceIndexes()) {
      getActivity(layout.findResourceShard(resourceIndex))
          .addInterval(startMillis, endMillis, isCommitted);
    }
  }

  /** Returns the input of another machine's {@link #addEncodedActivities}. */
  public byte[] encodeActivity() throws IOException {
    BinaryWriter writer = new BinaryWriter();
    activities.forEach(
        activity -> {
          writer.writeInt(activity.shardId());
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

  /** Has the effect of adding the other machines' requests. */
  public void addEncodedActivities(List<byte[]> encodedActivities) {
    encodedActivities.parallelStream().forEach(bytes -> addActivity(inflateBytes(bytes)));
  }

  private synchronized void addActivity(byte[] bytes) {
    for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
      ShardActivity activity = getActivity(reader.readInt());
      activity.outstanding().or(BitSet.valueOf(reader.readBytes()));
      activity.committed().or(BitSet.valueOf(reader.readBytes()));
    }
  }

  private static byte[] inflateBytes(byte[] bytes) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the longest stall that began in each measured second. */
  public List<Stall> findLongestStallBySecond() {
    Stall[] stalls = new Stall[seconds];
    Arrays.fill(stalls, new Stall(0, 0));
    activities.forEach(
        activity -> {
          BitSet stalled = (BitSet) activity.outstanding().clone();
          stalled.andNot(activity.committed());
          int startMillis = stalled.nextSetBit(0);
          while (startMillis >= 0 && startMillis / 1000 < seconds) {
            int endMillis = stalled.nextClearBit(startMillis);
            if (endMillis - startMillis > stalls[startMillis / 1000].durationMillis()) {
              stalls[startMillis / 1000] = new Stall(activity.shardId(), endMillis - startMillis);
            }
            startMillis = stalled.nextSetBit(endMillis);
          }
        });
    return List.of(stalls);
  }

  private ShardActivity getActivity(int shardId) {
    while (activities.size() <= shardId) {
      activities.add(new ShardActivity(activities.size(), new BitSet(), new BitSet()));
    }
    return activities.get(shardId);
  }

  private int convertToMillis(long timeNanos) {
    return (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(timeNanos - originNanos));
  }
}
