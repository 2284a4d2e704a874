package io.intervalkv.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** The conditions on a single-server membership change. */
final class MembershipRules {
  private MembershipRules() {}

  static List<Integer> listMembers(Membership membership) {
    List<Integer> memberIds = new ArrayList<>(membership.voters());
    memberIds.addAll(membership.learners());
    return memberIds;
  }

  /** Requires that every quorum of {@code current} intersects every quorum of {@code next}. */
  static void validateChange(Membership current, Membership next) {
    List<Integer> memberIds = listMembers(next);
    if (next.voters().isEmpty()
        || Collections.min(memberIds) <= 0
        || new TreeSet<>(memberIds).size() != memberIds.size()) {
      throw new IllegalArgumentException(next + " needs a voter, and distinct positive ids");
    }
    long retainedCount = next.voters().stream().filter(current.voters()::contains).count();
    if (current.voters().size() + next.voters().size() - 2 * retainedCount > 1) {
      throw new IllegalArgumentException(
          "%s differs from %s by more than one voter".formatted(next, current));
    }
  }
}
