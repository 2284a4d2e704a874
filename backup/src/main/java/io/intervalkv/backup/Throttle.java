package io.intervalkv.backup;

import io.intervalkv.client.Database;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Spaces batches so that neither a row rate nor a byte rate is exceeded. Thread-safe. */
final class Throttle {
  private static final double READ_ROWS_PER_NODE = 10_000;
  private static final double READ_MIB_PER_NODE = 10;

  // Lower, because all replicas log, apply and compact each row.
  private static final double WRITE_ROWS_PER_NODE = 5_000;
  private static final double WRITE_MIB_PER_NODE = 5;

  private final double nanosPerRow;
  private final double nanosPerByte;
  private long nextStartNanos = System.nanoTime();

  Throttle(double rowsPerSecond, double mibPerSecond) {
    this.nanosPerRow = 1e9 / rowsPerSecond;
    this.nanosPerByte = 1e9 / (mibPerSecond * (1 << 20));
  }

  static Throttle createForReads(Database database, TransferSettings settings) {
    return createThrottle(database, settings, READ_ROWS_PER_NODE, READ_MIB_PER_NODE);
  }

  static Throttle createForWrites(Database database, TransferSettings settings) {
    return createThrottle(database, settings, WRITE_ROWS_PER_NODE, WRITE_MIB_PER_NODE);
  }

  private static Throttle createThrottle(
      Database database, TransferSettings settings, double rowsPerNode, double mibPerNode) {
    int nodeCount = database.getClusterMap().getNodes().size();
    int machineCount = settings.machine().machineCount();
    return new Throttle(
        Objects.requireNonNullElse(settings.maxRowsPerSecond(), rowsPerNode * nodeCount)
            / machineCount,
        Objects.requireNonNullElse(settings.maxMibPerSecond(), mibPerNode * nodeCount)
            / machineCount);
  }

  void waitForBatch(long rowCount, long byteCount) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveBatch(rowCount, byteCount, System.nanoTime()));
  }

  /** Returns the delay of a batch. Idle time earns no credit, so no burst follows a failover. */
  synchronized long reserveBatch(long rowCount, long byteCount, long nowNanos) {
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos =
        nowNanos + delayNanos + (long) Math.max(rowCount * nanosPerRow, byteCount * nanosPerByte);
    return delayNanos;
  }
}
