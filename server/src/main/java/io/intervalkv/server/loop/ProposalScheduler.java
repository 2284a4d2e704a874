package io.intervalkv.server.loop;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Decides when the leaders of one event loop propose their pending commands. They all do so at the
 * same moment, so that their entries share one packet per peer and one sync per replica. Those two
 * costs, not the commands, dominate the CPU time of a node that is not saturated.
 */
public final class ProposalScheduler {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long MAX_BASE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(2000);
  private static final int ROUND_TRIP_DIVISOR = 4;

  /** The busier a loop is, the scarcer its CPU, and the more requests a longer interval merges. */
  private static final long NANOS_PER_REQUEST = TimeUnit.MICROSECONDS.toNanos(25);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(4000);
  private static final long LAZY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop eventLoop;
  private final RoundClock clock;
  private final IntToLongFunction intervalNanos;
  private final long lazyDelayNanos;
  private final Deque<Runnable> pendingProposals = new ArrayDeque<>();
  private long lastRoundNumber;
  private int requestCount;
  private boolean isRoundScheduled;
  private boolean isLazyTimerScheduled;

  /**
   * @param intervalNanos the minimum time from a round to the next, given its count of waiting
   *     requests
   * @param lazyDelayNanos how long commands that no request waits for, such as decisions, may wait
   *     for others
   */
  public ProposalScheduler(
      EventLoop eventLoop, RoundClock clock, IntToLongFunction intervalNanos, long lazyDelayNanos) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.intervalNanos = intervalNanos;
    this.lazyDelayNanos = lazyDelayNanos;
  }

  /** Creates a scheduler whose interval grows with the network round trip and with the load. */
  public static ProposalScheduler createPaced(
      EventLoop eventLoop, RoundClock clock, LongSupplier roundTripNanos) {
    return new ProposalScheduler(
        eventLoop,
        clock,
        requestCount ->
            Math.min(
                MAX_INTERVAL_NANOS,
                Math.clamp(
                        roundTripNanos.getAsLong() / ROUND_TRIP_DIVISOR,
                        MIN_INTERVAL_NANOS,
                        MAX_BASE_INTERVAL_NANOS)
                    + requestCount * NANOS_PER_REQUEST),
        LAZY_DELAY_NANOS);
  }

  /** Runs {@code proposal} in the next round, which starts within the lazy delay. */
  public void addProposal(Runnable proposal) {
    pendingProposals.add(proposal);
    if (!isLazyTimerScheduled) {
      isLazyTimerScheduled = true;
      eventLoop.schedule(
          lazyDelayNanos,
          () -> {
            isLazyTimerScheduled = false;
            if (!pendingProposals.isEmpty()) {
              requestRound();
            }
          });
    }
  }

  /** Starts a round after this loop iteration, or one interval after the node's previous round. */
  public void requestRound() {
    requestCount++;
    if (isRoundScheduled) {
      return;
    }
    isRoundScheduled = true;
    long delayNanos = clock.computeDelayNanos(eventLoop.getMonotonicNanos(), lastRoundNumber);
    if (delayNanos > 0) {
      eventLoop.schedule(delayNanos, this::runRound);
    } else {
      eventLoop.execute(this::runRound);
    }
  }

  private void runRound() {
    isRoundScheduled = false;
    lastRoundNumber =
        clock.joinRound(eventLoop.getMonotonicNanos(), intervalNanos.applyAsLong(requestCount));
    requestCount = 0;
    while (!pendingProposals.isEmpty()) {
      pendingProposals.removeFirst().run();
    }
  }
}
