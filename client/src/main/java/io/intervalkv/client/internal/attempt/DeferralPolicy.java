package io.intervalkv.client.internal.attempt;

import io.intervalkv.protocol.DeferredReads;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the commits of a session use {@link DeferredReads}. These save the votes of
 * read-only shards, but a commit that needs those votes after all takes a second round. That must
 * be rare and short. Either answer is safe. Confined to the event loop. See
 * journal/read-only-participants.md.
 */
public final class DeferralPolicy {
  /** Two typical rounds then take less than 50 ms. */
  private static final long MAX_SHORTEST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final double MAX_SECOND_ROUND_RATIO = 0.125;

  /**
   * With longer rounds, this many commits in a row must have needed no second one. At any ratio of
   * such commits, under 0.15% of all then take a second round.
   */
  private static final int MIN_SINGLE_ROUND_COUNT = 256;

  private static final int RATIO_SMOOTHING_DIVISOR = 64;
  private static final int ROUND_SMOOTHING_DIVISOR = 256;

  /**
   * Follows a shorter round at once, and longer ones slowly. So it measures the network, and a
   * backlog does not make commits more expensive.
   */
  private long shortestRoundNanos = Long.MAX_VALUE;

  private double secondRoundRatio;

  /** The commits since the last one that needed a second round. */
  private long singleRoundCount;

  public boolean shouldDeferReads() {
    return shortestRoundNanos <= MAX_SHORTEST_ROUND_NANOS
        ? secondRoundRatio <= MAX_SECOND_ROUND_RATIO
        : singleRoundCount >= MIN_SINGLE_ROUND_COUNT;
  }

  /** Records the time from the prepare requests of a commit to the last vote of its first round. */
  public void recordRound(long roundNanos) {
    shortestRoundNanos =
        roundNanos < shortestRoundNanos
            ? roundNanos
            : shortestRoundNanos + (roundNanos - shortestRoundNanos) / ROUND_SMOOTHING_DIVISOR;
  }

  /** Records a commit that could defer reads, whether or not it did. */
  public void recordCandidate(boolean needsSecondRound) {
    singleRoundCount = needsSecondRound ? 0 : singleRoundCount + 1;
    secondRoundRatio += ((needsSecondRound ? 1 : 0) - secondRoundRatio) / RATIO_SMOOTHING_DIVISOR;
  }
}
