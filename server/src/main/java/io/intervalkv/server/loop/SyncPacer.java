package io.intervalkv.server.loop;

import static io.intervalkv.server.loop.RoundClock.MAX_INTERVAL_NANOS;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Lets the entries of all leading endpoints share one sync in each aligned round. A sync costs more
 * CPU than all other steps of replicating an entry. The log waits for as many endpoints as the
 * previous round had, so a dead peer costs one wait, and a loop without leading peers none. See
 * journal/rounds.md.
 */
public final class SyncPacer {
  /** For how long the log waits after the peers' entries were expected. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Entries belong to a round from this long before its start, because clocks differ. */
  private static final long MAX_LEAD_NANOS = MAX_INTERVAL_NANOS / 8;

  /** No sync waits beyond this time after the start of its round. */
  private static final long MAX_OFFSET_NANOS = MAX_INTERVAL_NANOS * 3 / 4;

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final int localEndpoint;
  private final LongSupplier roundTripNanos;
  private final LongConsumer syncDeferrer;
  private final List<Integer> leaderEndpoints = new ArrayList<>();
  private long nextStartNanos = NEVER;
  private int expectedLeaderCount;

  /**
   * @param syncDeferrer receives the monotonic time before which the log must start no sync
   */
  public SyncPacer(
      EventLoop loop, int localEndpoint, LongSupplier roundTripNanos, LongConsumer syncDeferrer) {
    this.loop = loop;
    this.localEndpoint = localEndpoint;
    this.roundTripNanos = roundTripNanos;
    this.syncDeferrer = syncDeferrer;
  }

  /** Reports that this loop is about to propose, and when its next round starts. */
  public void recordProposals(long nextRoundNanos) {
    recordEntries(localEndpoint);
    nextStartNanos = nextRoundNanos;
  }

  /** Reports that entries of {@code leaderEndpoint} are about to be appended. */
  public void recordEntries(int leaderEndpoint) {
    if (nextStartNanos != NEVER) {
      startRoundIfDue(loop.getMonotonicNanos());
    }
    if (!leaderEndpoints.contains(leaderEndpoint)) {
      leaderEndpoints.add(leaderEndpoint);
      if (leaderEndpoints.size() == expectedLeaderCount) {
        syncDeferrer.accept(0);
      }
    }
  }

  private void startRoundIfDue(long nowNanos) {
    if (nowNanos < nextStartNanos - MAX_LEAD_NANOS) {
      return;
    }
    // This loop's own entries lose nothing by the wait: their acknowledgements take twice as long.
    long arrivalNanos = nextStartNanos + roundTripNanos.getAsLong() / 2 % MAX_INTERVAL_NANOS;
    expectedLeaderCount = leaderEndpoints.size();
    leaderEndpoints.clear();
    if (expectedLeaderCount > 1) {
      syncDeferrer.accept(
          Math.min(
              Math.max(nowNanos, arrivalNanos) + MAX_DELAY_NANOS,
              nextStartNanos + MAX_OFFSET_NANOS));
    }
    nextStartNanos = NEVER;
  }
}
