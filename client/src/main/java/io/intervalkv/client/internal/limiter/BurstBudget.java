package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;

/**
 * Limits the commits without reads that a session sends before it has results, like the slow start
 * of TCP. No node can refuse their prepares, and a threshold arrives only with a reply. Confined to
 * the session's loop.
 */
public final class BurstBudget {
  /** The tokens of an idle session. */
  private static final int IDLE_TOKEN_COUNT = 16;

  /** Lets a steady load continue for longer than a failover without any result. */
  private static final double DECAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Without results, the session still gains {@link #IDLE_TOKEN_COUNT} in this time. */
  private static final double REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Commits to a silent shard return no tokens, so they leave these to the other shards. */
  private static final int RESERVED_TOKEN_COUNT = 4;

  private static final int KEYS_PER_TOKEN = 64;

  private double tokenCount = IDLE_TOKEN_COUNT;
  private long updateNanos;

  BurstBudget(long nowNanos) {
    updateNanos = nowNanos;
  }

  public static int computeTokenCount(int keyCount) {
    return Math.min(1 + keyCount / KEYS_PER_TOKEN, IDLE_TOKEN_COUNT / 2);
  }

  public boolean hasToken(long nowNanos, boolean hasSilentShard) {
    updateTokens(nowNanos);
    return tokenCount >= 1 + (hasSilentShard ? RESERVED_TOKEN_COUNT : 0);
  }

  /** Must follow {@link #hasToken}. The balance may become negative. */
  public void takeTokens(int count) {
    tokenCount -= count;
  }

  /** Doubles the tokens of a commit that has ended. */
  public void returnTokens(int count, long nowNanos) {
    updateTokens(nowNanos);
    tokenCount += 2 * count;
  }

  private void updateTokens(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    tokenCount =
        tokenCount > IDLE_TOKEN_COUNT
            ? Math.max(IDLE_TOKEN_COUNT, tokenCount / (1 + elapsedNanos / DECAY_NANOS))
            : Math.min(
                IDLE_TOKEN_COUNT, tokenCount + IDLE_TOKEN_COUNT * elapsedNanos / REFILL_NANOS);
  }
}
