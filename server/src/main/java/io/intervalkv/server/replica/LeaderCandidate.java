package io.intervalkv.server.replica;

import io.intervalkv.server.peer.NodeHealth;
import java.util.Arrays;

/** One replica in a {@link LeaderSelection}, with a penalty for each {@link LeaderCriterion}. */
@SuppressWarnings("EnumOrdinal") // The order of the criteria is the order of the comparison.
final class LeaderCandidate {
  private static final LeaderCriterion[] CRITERIA = LeaderCriterion.values();

  final int memberId;
  final NodeHealth health;

  /** Whether a cold node may start to lead a shard now. */
  boolean isWarmupDue = true;

  /**
   * Whether the replica has just begun to lead. Its backlog and its compiler then raise its delays,
   * as they would those of any successor.
   */
  boolean isTakingOver;

  /** The part of a leader's delay that would follow the leadership. */
  long ownDelayMicros;

  private final long[] penalties = new long[CRITERIA.length];

  /** Creates a candidate that meets all criteria. */
  LeaderCandidate(int memberId, NodeHealth health) {
    this.memberId = memberId;
    this.health = health;
  }

  void setPenalty(LeaderCriterion criterion, long penalty) {
    penalties[criterion.ordinal()] = penalty;
  }

  void setFailed(LeaderCriterion criterion, boolean hasFailed) {
    setPenalty(criterion, hasFailed ? 1 : 0);
  }

  boolean hasFailed(LeaderCriterion criterion) {
    return penalties[criterion.ordinal()] > 0;
  }

  /** Orders the better candidate first, by the criteria that precede {@code endCriterion}. */
  int compareBefore(LeaderCandidate other, LeaderCriterion endCriterion) {
    int count = endCriterion.ordinal();
    return Arrays.compare(penalties, 0, count, other.penalties, 0, count);
  }

  /** Orders the better candidate first. */
  int compareAll(LeaderCandidate other) {
    return Arrays.compare(penalties, other.penalties);
  }

  /** Returns the first criterion with different penalties, of which there must be one. */
  LeaderCriterion findFirstDifference(LeaderCandidate other) {
    return CRITERIA[Arrays.mismatch(penalties, other.penalties)];
  }
}
