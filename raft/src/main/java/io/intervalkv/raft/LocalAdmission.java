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

  LocalAdmission(int memberId, RaftLog log, TermState termState, long token) {
    this.memberId = memberId;
    this.log = log;
    this.termState = termState;
    recovering = new Credential.Recovering(token, 0, false, List.of());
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
        new Credential.Recovering(getToken(), diskId, mayBeCurrent, recovering.predecessors());
  }

  void confirmDisk(Collection<Long> reportedIncarnations) {
    Set<Long> predecessors = new TreeSet<>(reportedIncarnations);
    predecessors.addAll(recovering.predecessors());
    log.listPossibleMemberships()
        .forEach(membership -> predecessors.add(membership.getIncarnation(memberId)));
    recovering =
        new Credential.Recovering(
            getToken(), recovering.diskId(), recovering.mayBeCurrent(), List.copyOf(predecessors));
  }

  /** Returns whether {@code membership}, committed at {@code commitIndex}, names a successor. */
  boolean isReplacedBy(Membership membership, long commitIndex) {
    Admission admission = membership.findAdmission(memberId);
    return admitted != null
        && commitIndex >= log.getCommitIndex()
        && admission != null
        && admission.token() != getToken();
  }

  Change updateCredential() {
    Membership membership = log.getCommittedMembership();
    if (isReplacedBy(membership, log.getCommitIndex())) {
      return Change.REPLACED;
    }
    Admission admission = membership.findAdmission(memberId);
    if (admission == null) {
      // A member that was removed needs a new admission if it is added again.
      admitted = null;
    } else if (admission.token() == getToken()
        && (admitted == null || admitted.incarnation() != admission.incarnation())
        && log.isCommittedMembershipDurable()
        && termState.isDurable()) {
      admitted = new Credential.Admitted(admission.incarnation());
      recovering = new Credential.Recovering(getToken(), recovering.diskId(), true, List.of());
      return Change.ADMITTED;
    }
    return Change.NONE;
  }
}
