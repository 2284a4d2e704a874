package io.intervalkv.raft;

import java.util.random.RandomGenerator;

/**
 * Tells apart the histories of one group. A confirmed disk may have forgotten committed entries and
 * their terms, so each confirmation starts a new history, whose number is the high bits of its
 * terms. Those exceed all earlier terms, also the forgotten ones, and so do its log positions.
 *
 * <p>One election logs the first entry of a history, and only logs with that entry continue it. Two
 * committed positions with one number are therefore in one log. See journal/history-numbers.md.
 */
public final class HistoryNumbers {
  /** An overflow of this counter only starts another history. */
  private static final int ELECTION_BITS = 20;

  /** The high bits of a number are a time in seconds, and these low ones are random. */
  private static final int RANDOM_BITS = 11;

  /** Leaves 2^24 seconds for the histories after one with the highest time. */
  private static final long MAX_SECONDS = (1L << 32) - (1L << 24);

  /** Covers two draws of other members. */
  private static final long CONFIRMED_MARGIN = 2L << RANDOM_BITS;

  private HistoryNumbers() {}

  /** Returns the number of the history that {@code term} belongs to; the first one is 0. */
  public static long getHistoryNumber(long term) {
    return term >> ELECTION_BITS;
  }

  /** Returns whether both terms belong to one history. */
  public static boolean isSameHistory(long firstTerm, long secondTerm) {
    return getHistoryNumber(firstTerm) == getHistoryNumber(secondTerm);
  }

  static long getFirstTerm(long historyNumber) {
    return historyNumber << ELECTION_BITS;
  }

  /**
   * Returns the first term of an election that a confirmed process supports. It exceeds those that
   * the members of a discarded history draw if they hear of the confirmation before that election.
   */
  static long drawConfirmedTerm(long currentTerm, RandomGenerator random) {
    return drawFirstTerm(currentTerm + getFirstTerm(CONFIRMED_MARGIN), 0, random);
  }

  /**
   * Returns the first term of a new history after that of {@code currentTerm}.
   *
   * @param wallClockSeconds orders histories of which neither knows the other, or is 0
   */
  static long drawFirstTerm(long currentTerm, long wallClockSeconds, RandomGenerator random) {
    long minNumber =
        Math.max(
            getHistoryNumber(currentTerm) + 1,
            Math.clamp(wallClockSeconds, 0, MAX_SECONDS) << RANDOM_BITS);
    return (minNumber + random.nextLong(1L << RANDOM_BITS)) << ELECTION_BITS;
  }
}
