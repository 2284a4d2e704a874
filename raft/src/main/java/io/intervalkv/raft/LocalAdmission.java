package io.intervalkv.raft;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The {@link Credential} of this process, which follows the committed membership. */
final class LocalAdmission {
  /** The result of {@link #updateCredential}. */
  enum Change {
    NONE,
    ADMITTED,
    REPLACED
  }

  private final int memberId;
  private final RaftLog log;
  private final TermState termState;
  private Credential.Recovering recovering;
  private Credential.@Nullable Admitted admitted;
  private AdmissionHistory history = new AdmissionHistory();

  LocalAdmission(int memberId, RaftLog log, TermState termState, long token) {
    this.memberId = memberId;
    this.log = log;
    this.termState = termState;
    recovering = new Credential.Recovering(token, 0, false, List.of());
    history.recordStart(token);
  }

  void continueHistory(AdmissionHistory processHistory) {
    history = processHistory;
    history.recordStart(getToken());
  }

  Credential getCredential() {
    return admitted == null ? recovering : admitted;
  }

  long getToken() {
    return recovering.token();
  }

  boolean isRecovering() {
    return admitted == null;
  }

  void describeDisk(long diskId, boolean mayBeCurrent) {
    recovering =
        new Credential.Recovering(
            getToken(), diskId, mayBeCurrent, recovering.predecessors(), recovering.witnessId());
  }

  void confirmDisk(Collection<Long> reportedIncarnations) {
    Set<Long> predecessors = new TreeSet<>(reportedIncarnations);
    predecessors.addAll(recovering.predecessors());
    log.listPossibleMemberships()
        .forEach(membership -> predecessors.add(membership.getIncarnation(memberId)));
    recovering =
        new Credential.Recovering(
            getToken(),
            recovering.diskId(),
            recovering.mayBeCurrent(),
            List.copyOf(predecessors),
            recovering.witnessId());
  }

  void setWitness(int witnessId) {
    recovering =
        new Credential.Recovering(
            getToken(),
            recovering.diskId(),
            recovering.mayBeCurrent(),
            recovering.predecessors(),
            witnessId);
    if (admitted != null) {
      admitted =
          new Credential.Admitted(admitted.incarnation(), witnessId, admitted.fencedIncarnations());
    }
  }

  void setFencedIncarnations(List<Long> incarnations) {
    if (admitted != null) {
      admitted =
          new Credential.Admitted(admitted.incarnation(), admitted.witnessId(), incarnations);
    }
  }

  void renounceAdmission(long newToken) {
    admitted = null;
    recovering =
        new Credential.Recovering(
            newToken,
            recovering.diskId(),
            recovering.mayBeCurrent(),
            List.of(),
            recovering.witnessId());
    history.recordStart(newToken);
  }

  /** See {@link RaftReplica#isReplacedBy}. */
  boolean isReplacedBy(Membership membership, LogPosition lastPosition, long commitIndex) {
    // A log without this process's admission names a predecessor. In an earlier history, even a
    // successor has been discarded.
    return (history.isInLog(lastPosition, commitIndex)
            || (history.isBeforeHistory(lastPosition.term())
                && history.isDirectSuccessor(membership.findAdmission(memberId))))
        && (isRecovering()
            ? history.isOfOtherProcess(membership.findAdmission(memberId))
            : hasSuccessor(membership));
  }

  /** See {@link RaftReplica#isAdmissionDiscarded}. */
  boolean isDiscardedBy(Membership membership, LogPosition lastPosition) {
    return history.isBeforeHistory(lastPosition.term()) && hasSuccessor(membership);
  }

  /**
   * The other admission is a later one only if the log of {@code membership} has this process's.
   */
  private boolean hasSuccessor(Membership membership) {
    Admission admission = membership.findAdmission(memberId);
    return admitted != null
        && admission != null
        && admission.incarnation() != admitted.incarnation()
        // That is the incarnation of this process in a member that was removed and added again.
        && admission.incarnation()
            != Admission.deriveIncarnation(Admission.NO_INCARNATION, getToken());
  }

  Change updateCredential() {
    Admission admission = log.getCommittedMembership().findAdmission(memberId);
    if (admitted != null && admission != null && !history.isInHistory(termState.getTerm())) {
      followHistory(admitted.incarnation(), admission);
    }
    if (hasSuccessor(log.getMembership())) {
      return Change.REPLACED;
    }
    if (admission == null) {
      // A member that was removed needs a new admission if it is added again.
      admitted = null;
    } else if (admission.token() == getToken()
        && (admitted == null || admitted.incarnation() != admission.incarnation())
        && admission.incarnation() == log.getMembership().getIncarnation(memberId)
        && log.isCommittedMembershipDurable()
        && termState.isDurable()) {
      admitted = new Credential.Admitted(admission.incarnation());
      recovering = new Credential.Recovering(getToken(), recovering.diskId(), true, List.of());
      history.recordAdmission(admission.incarnation(), termState.getTerm(), getCommitPosition());
      return Change.ADMITTED;
    }
    return Change.NONE;
  }

  /** Keeps the admission in a later history that names it, and ends one that was discarded. */
  private void followHistory(long incarnation, Admission committedAdmission) {
    LogPosition position = getCommitPosition();
    if (committedAdmission.incarnation() == incarnation) {
      history.recordAdmission(incarnation, termState.getTerm(), position);
    } else if (!history.isInHistory(position.term())
        && !history.isDirectSuccessor(committedAdmission)) {
      admitted = null;
    }
  }

  private LogPosition getCommitPosition() {
    return new LogPosition(log.getCommitIndex(), log.getEntries().getTerm(log.getCommitIndex()));
  }
}
