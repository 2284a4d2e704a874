package io.intervalkv.bench.run;

import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.workload.BookingGenerator;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.protocol.cluster.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * The validated flags of one run. Error messages name the flags.
 *
 * @param connectString null for a temporary cluster of {@code nodeCount} nodes
 * @param rate bookings plus releases per second, over all client processes
 */
public record BenchmarkSettings(
    @Nullable String connectString,
    int nodeCount,
    int shardCount,
    int keyCount,
    int capacity,
    double skew,
    long seed,
    int rate,
    int warmupSeconds,
    int seconds,
    int clientProcessCount,
    Fault fault,
    boolean isHistoryChecked,
    int keysPerTransaction,
    boolean isDataReused,
    double roundTripMillis) {
  public static final int DEFAULT_CAPACITY = 1_000_000;
  public static final double DEFAULT_SKEW = 0.45;

  private static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final int MAX_SKEW = 10;
  private static final int MAX_ROUND_TRIP_MILLIS = 200;
  private static final int MAX_SECONDS = 3600;
  private static final int RATE_PER_CLIENT_PROCESS = 4000;

  /** The checker's packed transaction, and its entries for the keys that it wrote first. */
  private static final long HISTORY_BYTES_PER_REQUEST = 2000;

  public BenchmarkSettings {
    if (connectString != null) {
      NodeAddress.parseList(connectString);
    }
    checkRange("--keys", keyCount, BookingGenerator.MAX_RESOURCE_COUNT, MAX_KEY_COUNT);
    checkRange("--capacity", capacity, 1, 1_000_000_000);
    checkRange("--rate", rate, 1, 10_000_000);
    checkRange("--warmup-seconds", warmupSeconds, 0, MAX_SECONDS);
    checkRange("--seconds", seconds, 1, MAX_SECONDS);
    checkRange("--client-processes", clientProcessCount, 1, Math.min(rate, 256));
    if (keysPerTransaction != ReservationParameters.RANDOM_KEY_COUNT) {
      checkRange(
          "--keys-per-transaction",
          keysPerTransaction,
          BookingGenerator.MIN_RESOURCE_COUNT + 1,
          BookingGenerator.MAX_RESOURCE_COUNT + 1);
    }
    if (!(skew >= 0 && skew <= MAX_SKEW)) {
      throw new IllegalArgumentException(
          "--skew is %s, but must be from 0 to %d".formatted(skew, MAX_SKEW));
    }
    if (!(roundTripMillis >= 0 && roundTripMillis <= MAX_ROUND_TRIP_MILLIS)) {
      throw new IllegalArgumentException(
          "--round-trip-ms is %s, but must be from 0 to %d"
              .formatted(roundTripMillis, MAX_ROUND_TRIP_MILLIS));
    }
    if (roundTripMillis > 0 && connectString != null) {
      throw new IllegalArgumentException(
          "--round-trip-ms needs a temporary cluster and no --connect");
    }
    if (fault.canWipeDisk() && nodeCount < 3) {
      throw new IllegalArgumentException(
          "--fault %s wipes a disk, so it needs --nodes 3 or more".formatted(fault));
    }
    if (fault.isNodeFault() && connectString != null) {
      throw new IllegalArgumentException(
          "--fault %s acts on node processes, so it needs a temporary cluster and no --connect"
              .formatted(fault));
    }
  }

  /** Returns the key count that has the average contention of 60 million keys at 150,000/s. */
  public static int computeDefaultKeyCount(int rate) {
    return Math.clamp(400L * rate, BookingGenerator.MAX_RESOURCE_COUNT, MAX_KEY_COUNT);
  }

  /** Uses two processes or more if there are enough cores, so that sessions contend. */
  public static int computeDefaultClientProcessCount(int rate) {
    int maxCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 256);
    int count = Math.max(2, Math.ceilDiv(rate, RATE_PER_CLIENT_PROCESS));
    return Math.max(1, Math.min(count, Math.min(maxCount, rate)));
  }

  /** Returns whether the history of such a run needs at most half of this JVM's heap. */
  public static boolean canHoldHistory(int rate, long totalSeconds) {
    return (double) rate * totalSeconds * HISTORY_BYTES_PER_REQUEST
        <= Runtime.getRuntime().maxMemory() / 2.0;
  }

  private static void checkRange(String flag, int value, int minValue, int maxValue) {
    if (value < minValue || value > maxValue) {
      throw new IllegalArgumentException(
          "%s is %d, but must be from %d to %d".formatted(flag, value, minValue, maxValue));
    }
  }
}
