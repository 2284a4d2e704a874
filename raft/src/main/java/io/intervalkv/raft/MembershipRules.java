package io.intervalkv.raft;

import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** The conditions on a membership change. */
final class MembershipRules {
  private MembershipRules() {}

  /** Requires that every quorum of {@code current} intersects every quorum of {@code next}. */
  static void validateChange(Membership current, Membership next) {
    List<Integer> memberIds = next.listMembers();
    if (next.voters().isEmpty()
        || Collections.min(memberIds) <= 0
        || new TreeSet<>(memberIds).size() != memberIds.size()) {
      throw new IllegalArgumentException(next + " needs a voter, and distinct positive ids");
    }
    if (current.isJoint()) {
      if (next.isJoint() || !next.voters().equals(current.finishReplacement().voters())) {
        throw new IllegalArgumentException("%s does not finish %s".formatted(next, current));
      }
    } else if (next.isJoint()) {
      if (!next.voters().contains(next.joiningId())
          || !current.voters().contains(next.leavingId())
          || !Membership.removeId(next.voters(), next.joiningId()).equals(current.voters())) {
        throw new IllegalArgumentException(
            "%s does not replace one voter of %s".formatted(next, current));
      }
    } else {
      long retainedCount = next.voters().stream().filter(current.voters()::contains).count();
      if (current.voters().size() + next.voters().size() - 2 * retainedCount > 1) {
        throw new IllegalArgumentException(
            "%s differs from %s by more than one voter".formatted(next, current));
      }
    }
  }
}
