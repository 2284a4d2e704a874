package io.intervalkv.simulation.workload;

import io.intervalkv.client.Database;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Writes rows with a TTL, overwrites some of them around their expiry, and reads them. By the
 * simulator's own clock, none may be absent before its TTL has passed, and each must expire.
 */
public final class ExpiryScenario {
  private static final long NEVER = Long.MAX_VALUE;

  /** Calls select among this many of the latest rows, which are about to expire. */
  private static final int RECENT_ROW_COUNT = 20;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<ExpectedRow> rows = new ArrayList<>();

  /** The bounds cover each write that may be the row's last one. */
  private static final class ExpectedRow {
    final Key key;

    /** The row exists until then. */
    long minDeadlineNanos;

    long maxDeadlineNanos;

    /** Stays true if the outcome is unknown, so that the writes of a row are in order. */
    boolean hasPendingWrite;

    /** Counts the acknowledged writes. A read that overlaps an acknowledgement may precede it. */
    int writeCount;

    ExpectedRow(Key key) {
      this.key = key;
    }
  }

  public ExpiryScenario(Workload workload, SimulatedCluster cluster) {
    this.cluster = cluster;
    this.workload = workload;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
  }

  public void start() {
    if (workload.isStopped()) {
      return;
    }
    workload
        .drawSession(random)
        .ifPresent(
            session ->
                session
                    .getCalls()
                    .scheduleCall(
                        "expiryCall",
                        Duration.ZERO,
                        () -> runCall(session.getDatabase()),
                        () -> {}));
    scheduler.schedule(Draws.drawDuration(random, 2, 40).toNanos(), this::start);
  }

  /** Waits until each row with a TTL is absent. */
  public void verifyFinalRows() {
    Database database = workload.startAuditor().getDatabase();
    long deadlineNanos = scheduler.getNowNanos() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
    for (ExpectedRow row : rows) {
      while (cluster.waitForResult(checkRow(database, row)) && row.maxDeadlineNanos != NEVER) {
        if (scheduler.getNowNanos() > deadlineNanos) {
          throw new SimulationFailure("the row " + row.key + " has not expired");
        }
        scheduler.advanceTime(Duration.ofMillis(100));
      }
    }
  }

  private CompletableFuture<?> runCall(Database database) {
    if (rows.isEmpty() || random.nextInt(4) == 0) {
      rows.add(new ExpectedRow(Key.of("row" + rows.size()).withNamespace("expiring")));
      return writeRow(database, rows.getLast());
    }
    ExpectedRow row =
        rows.get(random.nextInt(Math.max(0, rows.size() - RECENT_ROW_COUNT), rows.size()));
    return row.hasPendingWrite || random.nextInt(3) > 0
        ? checkRow(database, row)
        : writeRow(database, row);
  }

  private CompletableFuture<?> writeRow(Database database, ExpectedRow row) {
    Duration ttl = Draws.drawDuration(random, 1, 3000);
    long deadlineNanos = random.nextInt(5) == 0 ? NEVER : scheduler.getNowNanos() + ttl.toNanos();
    row.hasPendingWrite = true;
    row.minDeadlineNanos = Math.min(row.minDeadlineNanos, deadlineNanos);
    row.maxDeadlineNanos = Math.max(row.maxDeadlineNanos, deadlineNanos);
    return database
        .runTransactionAsync(
            transaction -> {
              if (deadlineNanos == NEVER) {
                transaction.put(row.key, new byte[1]);
              } else {
                transaction.put(row.key, new byte[1], ttl);
              }
              return CompletableFuture.completedFuture(true);
            })
        .thenRun(
            () -> {
              row.hasPendingWrite = false;
              row.minDeadlineNanos = deadlineNanos;
              row.maxDeadlineNanos = deadlineNanos;
              row.writeCount++;
            });
  }

  /** Completes with whether the row exists. */
  private CompletableFuture<Boolean> checkRow(Database database, ExpectedRow row) {
    int writeCount = row.writeCount;
    return database
        .runTransactionAsync(transaction -> transaction.getAsync(row.key))
        .thenApply(
            value -> {
              if (value.isPresent() || row.writeCount != writeCount) {
                return value.isPresent();
              }
              if (scheduler.getNowNanos() < row.minDeadlineNanos) {
                throw new SimulationFailure(
                    "the row %s is absent %d ns before its expiry"
                        .formatted(row.key, row.minDeadlineNanos - scheduler.getNowNanos()));
              }
              if (writeCount > 0) {
                scheduler.getTrace().addCount("check.expired_rows", 1);
              }
              return false;
            });
  }
}
