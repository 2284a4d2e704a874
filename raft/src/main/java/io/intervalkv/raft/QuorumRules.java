package io.intervalkv.raft;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from one replica's log, how a process counts in an election or a commit. A member is
 * <em>faulty</em> while its disk has lost data or several processes claim its vote, and no process
 * can tell that by itself. With a minority of faulty members, any two quorums of these kinds share
 * a process that remembers both:
 *
 * <ul>
 *   <li>A majority of {@linkplain #isTrusted trusted} processes.
 *   <li>A <em>unanimous</em> quorum: one process of every voter.
 * </ul>
 *
 * <p>journal/disk-identity.md has the argument.
 */
final class QuorumRules {
  private final RaftLog log;

  QuorumRules(RaftLog log) {
    this.log = log;
  }

  /**
   * Returns whether the process holds the vote of {@code memberId}. An uncommitted admission has
   * taken the vote from the earlier process, since it may be committed elsewhere.
   */
  boolean isTrusted(int memberId, Credential credential) {
    long incarnation = log.getMembership().getIncarnation(memberId);
    return switch (credential) {
      case Credential.Admitted admitted -> admitted.incarnation() == incarnation;
      case Credential.Recovering recovering ->
          recovering.predecessors().stream()
                  .anyMatch(
                      predecessor ->
                          incarnation == predecessor
                              || incarnation
                                  == Admission.deriveIncarnation(predecessor, recovering.token()))
              && mayBeCurrent(memberId, credential);
    };
  }

  /**
   * Returns whether nothing proves that the process lacks data of {@code memberId}. Only a
   * committed admission of another disk or process is such a proof.
   */
  boolean mayBeCurrent(int memberId, Credential credential) {
    return log.listPossibleMemberships().stream()
        .anyMatch(membership -> isCompatible(membership.findAdmission(memberId), credential));
  }

  /**
   * Returns whether the processes in {@code credentials}, by member id, form a unanimous quorum.
   * They do not if one of them was replaced, or if it is evident that a majority is faulty.
   */
  boolean isUnanimous(Map<Integer, Credential> credentials) {
    Set<Integer> currentIds = new HashSet<>();
    for (int voterId : log.getMembership().voters()) {
      Credential credential = credentials.get(voterId);
      if (credential != null && mayBeCurrent(voterId, credential)) {
        currentIds.add(voterId);
      } else if (!(credential instanceof Credential.Recovering)) {
        return false;
      }
    }
    return log.getMembership().isQuorum(currentIds::contains);
  }

  private static boolean isCompatible(@Nullable Admission admission, Credential credential) {
    return switch (credential) {
      case Credential.Admitted admitted ->
          admission == null || admission.incarnation() == admitted.incarnation();
      case Credential.Recovering recovering ->
          recovering.mayBeCurrent()
              && (admission == null || admission.diskId() == recovering.diskId());
    };
  }
}
