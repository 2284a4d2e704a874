package io.intervalkv.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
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
 * <p>A trusted process can promise to count only beside one other member, its <em>witness</em>. The
 * witness then takes part in each of its quorums. Once the witness has <em>fenced</em> it, which
 * makes the promise permanent, a recovering process of the same member counts beside the witness.
 *
 * <p>journal/disk-identity.md and journal/restart-during-outage.md have the arguments.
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
          isSuccessor(memberId, recovering, recovering.predecessors());
    };
  }

  /**
   * Returns whether the log names one of {@code predecessors}, or the process directly after it.
   */
  private boolean isSuccessor(
      int memberId, Credential.Recovering process, List<Long> predecessors) {
    long incarnation = log.getMembership().getIncarnation(memberId);
    return predecessors.stream()
            .anyMatch(
                predecessor ->
                    incarnation == predecessor
                        || incarnation == Admission.deriveIncarnation(predecessor, process.token()))
        && mayBeCurrent(memberId, process);
  }

  /**
   * Returns whether the process of {@code memberId} counts toward a majority.
   *
   * @param participants gives the process of each member that takes part, and otherwise null
   */
  boolean isCounted(int memberId, IntFunction<@Nullable Credential> participants) {
    if (isTrustedWithWitness(memberId, participants)) {
      return true;
    }
    return participants.apply(memberId) instanceof Credential.Recovering process
        && log.getMembership().voters().stream()
            .anyMatch(
                voterId ->
                    participants.apply(voterId) instanceof Credential.Admitted witness
                        && isSuccessor(memberId, process, witness.fencedIncarnations())
                        && isTrustedWithWitness(voterId, participants));
  }

  private boolean isTrustedWithWitness(
      int memberId, IntFunction<@Nullable Credential> participants) {
    Credential credential = participants.apply(memberId);
    return credential != null
        && isTrusted(memberId, credential)
        && hasWitness(credential, participants);
  }

  private boolean hasWitness(
      Credential credential, IntFunction<@Nullable Credential> participants) {
    if (credential.witnessId() == 0) {
      return true;
    }
    Credential witness = participants.apply(credential.witnessId());
    return witness != null && isTrusted(credential.witnessId(), witness);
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

  /** Returns whether the processes in {@code credentials}, by member id, count as a majority. */
  boolean hasMajority(Map<Integer, Credential> credentials) {
    return log.getMembership().isQuorum(voterId -> isCounted(voterId, credentials::get));
  }

  /**
   * Returns whether the processes in {@code credentials}, by member id, form a unanimous quorum.
   * They do not if one of them was replaced, or if it is evident that a majority is faulty. Only
   * the witness of a process is certain to know whether that was replaced.
   */
  boolean isUnanimous(Map<Integer, Credential> credentials) {
    Set<Integer> currentIds = new HashSet<>();
    for (int voterId : log.getMembership().voters()) {
      Credential credential = credentials.get(voterId);
      if (credential == null
          || isReplaced(voterId, credential)
          || (credential instanceof Credential.Admitted
              && !hasWitness(credential, credentials::get))) {
        return false;
      }
      if (mayBeCurrent(voterId, credential)) {
        currentIds.add(voterId);
      }
    }
    return log.getMembership().isQuorum(currentIds::contains);
  }
}
