package io.intervalkv.server.loop;

import static io.intervalkv.server.loop.RoundClock.MAX_INTERVAL_NANOS;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleToLongFunction;
import java.util.function.LongConsumer;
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

  /** The load at which a loop's rounds are longest, on a fast network. See journal/rounds.md. */
  private static final double FULL_REQUESTS_PER_SECOND = 30_000;

  /** With a longer round trip, the load counts more, in proportion to the round trip. */
  private static final double FAST_ROUND_TRIP_NANOS = 165_000;

  /** At this weight, a third of the full load has the longest rounds. */
  private static final double MAX_LOAD_WEIGHT = 9;

  private static final double RATE_WINDOW_SECONDS = 0.02;

  private static final long LAZY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop eventLoop;
  private final RoundClock clock;
  private final DoubleToLongFunction intervalNanos;
  private final long lazyDelayNanos;
  private final Deque<Runnable> pendingProposals = new ArrayDeque<>();
  private LongConsumer alignedRoundListener = _ -> {};
  private long lastRoundNumber;
  private int requestCount;
  private double requestsPerSecond;
  private long lastRoundNanos;
  private boolean isRoundScheduled;
  private boolean isLazyTimerScheduled;

  /**
   * @param intervalNanos the minimum time from a round to the next, given the recent requests per
   *     second
   * @param lazyDelayNanos how long commands that no request waits for, such as decisions, may wait
   *     for others
   */
  public ProposalScheduler(
      EventLoop eventLoop,
      RoundClock clock,
      DoubleToLongFunction intervalNanos,
      long lazyDelayNanos) {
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
        rate -> computeIntervalNanos(roundTripNanos.getAsLong(), rate),
        LAZY_DELAY_NANOS);
  }

  /**
   * The load counts quadratically, so that a few clients keep their short rounds. It counts more on
   * a slower network, where the wait for a round is a smaller part of a request's latency.
   */
  private static long computeIntervalNanos(long roundTripNanos, double requestsPerSecond) {
    long baseNanos =
        Math.clamp(
            roundTripNanos / ROUND_TRIP_DIVISOR, MIN_INTERVAL_NANOS, MAX_BASE_INTERVAL_NANOS);
    double load = requestsPerSecond / FULL_REQUESTS_PER_SECOND;
    double weight = Math.clamp(roundTripNanos / FAST_ROUND_TRIP_NANOS, 1, MAX_LOAD_WEIGHT);
    return Math.min(
        MAX_INTERVAL_NANOS, baseNanos + (long) (weight * load * load * MAX_INTERVAL_NANOS));
  }

  /** {@code listener} receives the monotonic start time of each aligned round, a round ahead. */
  public void setAlignedRoundListener(LongConsumer listener) {
    alignedRoundListener = listener;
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
    long nowNanos = eventLoop.getMonotonicNanos();
    long delayNanos = clock.computeDelayNanos(nowNanos, lastRoundNumber);
    if (delayNanos > 0) {
      eventLoop.deferRequests(nowNanos + delayNanos);
      // A task runs after the requests of its iteration, which a timer does not.
      eventLoop.schedule(delayNanos, () -> eventLoop.execute(this::runRound));
    } else {
      eventLoop.execute(this::runRound);
    }
  }

  /** Returns the round to which an entry belongs that is proposed now. */
  public long getRoundNumber() {
    return lastRoundNumber;
  }

  /** Reports that the callbacks of an entry of {@code roundNumber} have run. */
  public void reportCommit(long roundNumber) {
    eventLoop.reportCommit(roundNumber);
  }

  private void runRound() {
    isRoundScheduled = false;
    long nowNanos = eventLoop.getMonotonicNanos();
    requestsPerSecond =
        (requestsPerSecond * RATE_WINDOW_SECONDS + requestCount)
            / (RATE_WINDOW_SECONDS + (nowNanos - lastRoundNanos) / 1e9);
    lastRoundNanos = nowNanos;
    lastRoundNumber =
        clock.joinRound(
            nowNanos, eventLoop.getWallClockMicros(), intervalNanos.applyAsLong(requestsPerSecond));
    eventLoop.deferRequests(clock.getNextStartNanos());
    if (clock.isNextRoundAligned()) {
      alignedRoundListener.accept(clock.getNextStartNanos());
    }
    requestCount = 0;
    if (!pendingProposals.isEmpty()) {
      eventLoop.reportProposals(lastRoundNumber, clock.getNextStartNanos() - nowNanos);
    }
    while (!pendingProposals.isEmpty()) {
      pendingProposals.removeFirst().run();
    }
  }
}
