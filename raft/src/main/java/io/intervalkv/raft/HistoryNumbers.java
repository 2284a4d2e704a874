package io.intervalkv.raft;

import java.util.random.RandomGenerator;

/**
 * Tells apart the histories of one group. A confirmed disk may have forgotten committed entries and
 * their terms, so each confirmation starts a new history, whose number is the high bits of its
 * terms. Those exceed all earlier terms, also the forgotten ones, and so do its log positions.
 *
 * <p>One election logs the first entry of a history, and only logs with that entry continue it. Two
 * committed positions with one number are therefore in one log.
 *
 * <p>The members of a discarded history can hear any term before its first commit, and draw a
 * higher one. So an election that a confirmed process supports starts a <em>provisional</em>
 * history, which serves nothing. After its first commit, a second election starts its
 * <em>established</em> history. That number exceeds the others' draws, and proves the commit to
 * whoever hears it. See journal/history-numbers.md.
 */
public final class HistoryNumbers {
  /** An overflow of this counter only starts another history. */
  private static final int ELECTION_BITS = 20;

  /** The high bits of a number are a time in seconds, and these low ones are random. */
  private static final int RANDOM_BITS = 11;

  /** Leaves 2^24 seconds for the histories after one with the highest time. */
  private static final long MAX_SECONDS = (1L << 32) - (1L << 24);

  /** The range of a draw without a confirmation. */
  private static final long ORDINARY_RANGE = 1L << 7;

  /** Covers 32 ordinary draws of other members, or two after their confirmations. */
  private static final long CONFIRMED_MARGIN = 2L << RANDOM_BITS;

  /** The lowest bits of a number are its kind. Kinds 0 and 1 are ordinary. */
  private static final long KIND_MASK = 3;

  private static final long PROVISIONAL_KIND = 2;
  private static final long ESTABLISHED_KIND = 3;

  /** Leads from a provisional number to its established one. */
  private static final long ESTABLISHED_OFFSET =
      CONFIRMED_MARGIN + ESTABLISHED_KIND - PROVISIONAL_KIND;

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

  static boolean isProvisional(long term) {
    return (getHistoryNumber(term) & KIND_MASK) == PROVISIONAL_KIND;
  }

  /** Returns the first term of the established history of {@code provisionalTerm}. */
  static long getEstablishedTerm(long provisionalTerm) {
    return getFirstTerm(getHistoryNumber(provisionalTerm) + ESTABLISHED_OFFSET);
  }

  /** Returns whether a log that ends in {@code logTerm} may be continued in {@code term}. */
  static boolean canContinueLog(long logTerm, long term) {
    return isSameHistory(logTerm, term)
        || (isProvisional(logTerm) && isSameHistory(getEstablishedTerm(logTerm), term));
  }

  /** Returns whether {@code term} proves a commit that a log ending in {@code logTerm} lacks. */
  static boolean isLogExcluded(long logTerm, long term) {
    return (getHistoryNumber(term) & KIND_MASK) == ESTABLISHED_KIND
        && logTerm < term
        && !canContinueLog(logTerm, term);
  }

  /**
   * Returns the first term of a new provisional history. If {@code logTerm} is provisional too, the
   * result exceeds its established history, which would otherwise exclude the new entries.
   */
  static long drawProvisionalTerm(long currentTerm, long logTerm, RandomGenerator random) {
    long minTerm = Math.max(currentTerm, isProvisional(logTerm) ? getEstablishedTerm(logTerm) : 0);
    long number = getHistoryNumber(drawFirstTerm(minTerm, 0, random));
    return getFirstTerm((number & ~KIND_MASK) + PROVISIONAL_KIND);
  }

  /**
   * Replaces {@link #drawProvisionalTerm} while members may run a release without that kind. The
   * result exceeds the terms that others draw if they hear of the confirmation before the election.
   */
  static long drawConfirmedTerm(long currentTerm, RandomGenerator random) {
    return drawFirstTerm(currentTerm + getFirstTerm(CONFIRMED_MARGIN), 0, random);
  }

  /** Returns the first term of a new history that no confirmed process supports. */
  static long drawOrdinaryTerm(long currentTerm, RandomGenerator random) {
    return createOrdinaryTerm(currentTerm, 0, random.nextLong(ORDINARY_RANGE));
  }

  /**
   * Returns the first term of a new history after that of {@code currentTerm}.
   *
   * @param wallClockSeconds orders histories of which neither knows the other, or is 0
   */
  static long drawFirstTerm(long currentTerm, long wallClockSeconds, RandomGenerator random) {
    return createOrdinaryTerm(currentTerm, wallClockSeconds, random.nextLong(1L << RANDOM_BITS));
  }

  private static long createOrdinaryTerm(long currentTerm, long wallClockSeconds, long offset) {
    long minNumber =
        Math.max(
            (getHistoryNumber(currentTerm) | KIND_MASK) + 1,
            Math.clamp(wallClockSeconds, 0, MAX_SECONDS) << RANDOM_BITS);
    return getFirstTerm(minNumber + (offset & ~PROVISIONAL_KIND));
  }
}
