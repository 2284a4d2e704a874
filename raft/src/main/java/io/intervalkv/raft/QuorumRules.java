package io.intervalkv.raft;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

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
   * Returns whether the process is admitted, and the log names a later admission. That one need not
   * be known as committed, since a restart forgets the commit index.
   */
  boolean isReplaced(int memberId, Credential credential) {
    return credential instanceof Credential.Admitted
        && log.getMembership().findAdmission(memberId) != null
        && !isTrusted(memberId, credential);
  }

  /**
   * Returns whether nothing proves that the process lacks data of {@code memberId}. For a
   * recovering process, the admission of another disk is such a proof only if it is committed.
   */
  boolean mayBeCurrent(int memberId, Credential credential) {
    return switch (credential) {
      case Credential.Admitted _ -> !isReplaced(memberId, credential);
      case Credential.Recovering recovering ->
          recovering.mayBeCurrent()
              && log.listPossibleMemberships().stream()
                  .map(membership -> membership.findAdmission(memberId))
                  .anyMatch(
                      admission -> admission == null || admission.diskId() == recovering.diskId());
    };
  }

  /** Returns whether the processes that match {@code isCounted} form a majority of the voters. */
  boolean hasMajority(
      Map<Integer, Credential> credentials, BiPredicate<Integer, Credential> isCounted) {
    return log.getMembership()
        .isQuorum(
            voterId -> {
              Credential credential = credentials.get(voterId);
              return credential != null && isCounted.test(voterId, credential);
            });
  }

  /**
   * Returns whether the processes in {@code credentials}, by member id, form a unanimous quorum.
   * They do not if one of them was replaced, or if it is evident that a majority is faulty.
   */
  boolean isUnanimous(Map<Integer, Credential> credentials) {
    Set<Integer> currentIds = new HashSet<>();
    for (int voterId : log.getMembership().voters()) {
      Credential credential = credentials.get(voterId);
      if (credential == null || isReplaced(voterId, credential)) {
        return false;
      }
      if (mayBeCurrent(voterId, credential)) {
        currentIds.add(voterId);
      }
    }
    return log.getMembership().isQuorum(currentIds::contains);
  }
}
