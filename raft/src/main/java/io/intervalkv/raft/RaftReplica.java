package io.intervalkv.raft;

import io.intervalkv.raft.ReplicaContext.StateMachineStatus;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group. It is deterministic, performs no I/O and is confined to one thread,
 * on which the callbacks of its {@link RaftHost} and {@link RaftLogStore} also run.
 */
public final class RaftReplica {
  /** The result of a proposal that was not appended. */
  public static final long REFUSED = -1;

  private final ReplicaContext context;
  private final RaftLog log;
  private final RoleMachine roles;
  private final HostNotifier notifier;
  private final Runnable flushTask = this::flushEvents;
  private boolean isFlushScheduled;
  private boolean isStoreAligned;
  private boolean hasTicked;
  private long lastTickNanos;
  private @Nullable AppliedPosition installingSnapshot;

  /** Whether {@link #installingSnapshot} replaces committed entries of a discarded history. */
  private boolean isLogDiscarded;

  /**
   * Starts as a follower in recovery mode, and needs {@link #describeDisk} before the first event.
   * The constructor may call {@code store}, but not {@code host}.
   *
   * @param random supplies the recovery token, so its seed must differ between restarts
   */
  public RaftReplica(
      int memberId,
      RaftSettings settings,
      RaftHost host,
      RaftLogStore store,
      RandomGenerator random,
      StartupState startup) {
    if (memberId <= 0) {
      throw new IllegalArgumentException("memberId=" + memberId + " must be positive");
    }
    context =
        new ReplicaContext(
            memberId, settings, host, store, startup, random.nextLong(), this::scheduleFlush);
    log = context.log;

    long lastTerm = log.getEntries().getLastTerm();
    if (context.getTerm() < lastTerm) {
      // The state machine is ahead of the durable term. That term has had its leader, so a vote for
      // this member itself rules out a vote for another.
      context.termState.saveState(lastTerm, memberId);
    }
    roles = new RoleMachine(context, random);
    notifier = new HostNotifier(context, roles);
    isStoreAligned = log.getAppliedIndex() == 0 || !startup.log().entries().isEmpty();
    if (!isStoreAligned) {
      alignStore();
    }
  }

  /**
   * Advances time. Heartbeats leave when {@code nowNanos} crosses a multiple of their interval, so
   * replicas that tick with the same value send them together.
   */
  public void tick(long nowNanos) {
    long intervalNanos = context.settings.heartbeatIntervalNanos();
    long previousNanos = hasTicked ? lastTickNanos : nowNanos;
    hasTicked = true;
    lastTickNanos = nowNanos;
    if (!isActive()) {
      return;
    }
    // After a local pause the peers' messages are still queued, so it must not count against them.
    context.clockNanos += Math.clamp(nowNanos - previousNanos, 0, intervalNanos);
    roles.expireTimers(
        Math.floorDiv(nowNanos, intervalNanos) != Math.floorDiv(previousNanos, intervalNanos));
    // Retries appends that a full connection has held back.
    roles.flushMessages();
    notifier.notifyHost();
  }

  public void handleMessage(int senderId, RaftMessage message) {
    if (isActive()) {
      roles.handleMessage(senderId, message);
      // The flush applies entries while the store syncs those of this message.
      notifier.notifyHost(/* mayApply= */ !isFlushScheduled);
    }
  }

  /**
   * Appends a command, which is never applied during this call. The host bounds the leader's memory
   * by admitting no new work while {@link #isBacklogged}.
   *
   * @return the entry's index, or {@link #REFUSED} unless {@link #isAcceptingProposals}
   */
  public long propose(byte[] payload) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isAcceptingProposals()
        ? leader.appendEntry(LogEntry.Type.COMMAND, payload)
        : REFUSED;
  }

  /**
   * Appends a membership, which takes effect at once. Add a member as a learner, and promote it
   * once it has caught up and left recovery mode. A removed member is not told of its removal.
   *
   * @return the entry's index, or {@link #REFUSED} unless {@link #canChangeMembership}
   * @throws IllegalArgumentException if more than one voter changes other than through a joint
   *     membership, or an id is invalid
   */
  public long changeMembership(Membership membership) {
    Leader leader = roles.getLeader();
    return leader == null ? REFUSED : leader.changeMembership(membership);
  }

  /**
   * Returns whether this replica accepts proposals, and the previous change is committed. To start
   * or finish a replacement, a quorum of the resulting voters must also hold that change beside
   * complete states.
   */
  public boolean canChangeMembership(Membership membership) {
    Leader leader = roles.getLeader();
    return leader != null && leader.canChangeMembership(membership);
  }

  /**
   * Starts to hand leadership to {@code targetId}. Proposals are refused from now on, and {@link
   * RaftHost#onLeadershipLost} follows, if the leader was ready, whether the transfer succeeds or
   * times out.
   *
   * @return false, with no effect, unless this replica leads, no transfer is running, and the
   *     target is a responsive voter that has nearly caught up
   */
  public boolean transferLeadership(int targetId) {
    return transferLeadership(targetId, false, () -> {});
  }

  /**
   * Like {@link #transferLeadership(int)}.
   *
   * @param isTargetConfirmed whether the target has just agreed. This replica then steps down at
   *     once and sends a {@link RaftMessage.AdvanceVote}, so a failed transfer needs an election.
   * @param lastProposer runs once the transfer is certain to start, and may still propose
   */
  public boolean transferLeadership(
      int targetId, boolean isTargetConfirmed, Runnable lastProposer) {
    Leader leader = roles.getLeader();
    return leader != null && leader.startTransfer(targetId, isTargetConfirmed, lastProposer);
  }

  /**
   * Returns whether this replica leads the term after that of {@code position}, and the first entry
   * of its present {@link RaftHost#onLeaderReady} period follows {@code position} directly.
   */
  public boolean isDirectSuccessor(LogPosition position) {
    Leader leader = roles.getLeader();
    return leader != null
        && context.getTerm() == position.term() + 1
        && leader.getInheritedPosition().equals(position);
  }

  /** Returns whether {@link #transferLeadership} would start a transfer now. */
  public boolean canTransferLeadership(int targetId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.canStartTransfer(targetId);
  }

  /**
   * Returns whether this replica has voted for {@code memberId} in a transfer, and waits for its
   * first message as the leader.
   */
  public boolean isAwaitingSuccessor(int memberId) {
    return roles.isAwaitingSuccessor(memberId);
  }

  /** Offers committed entries again, in a deferred task, after the host has declined one. */
  public void resumeApplying() {
    scheduleFlush();
  }

  /** Returns whether the host must fetch a snapshot from {@link #getLeaderId}. */
  public boolean needsSnapshot() {
    return isActive() && roles.findSnapshotReceiver() != null;
  }

  /** Returns the lowest index of a snapshot that is worth fetching. */
  public long getMinSnapshotIndex() {
    Follower follower = roles.findSnapshotReceiver();
    return follower != null && follower.hasDiverged()
        ? follower.getLeaderCommitIndex()
        : log.getAppliedIndex();
  }

  /**
   * Asks whether the host may move the state machine to the position of {@code snapshot}, in one
   * atomic write. After true, nothing is applied until {@link #finishSnapshotInstall} or {@link
   * #suspendStateMachine}.
   *
   * @param term the term in which the host has requested {@code snapshot} from the leader
   * @return false if {@code term} has ended, or the snapshot is not needed
   */
  public boolean startSnapshotInstall(long term, AppliedPosition snapshot) {
    Follower follower = roles.findSnapshotReceiver();
    if (term != context.getTerm() || !isActive() || follower == null) {
      return false;
    }
    LogPosition position = snapshot.position();
    follower.detectDivergence(position);
    isLogDiscarded = follower.hasDiverged();
    boolean isInLog = log.getEntries().containsPosition(position.index(), position.term());
    if (isInLog) {
      roles.recordSnapshot(position.index());
    }
    // An older snapshot would leave a gap before the acknowledged entries of the log.
    boolean isAccepted =
        isLogDiscarded
            || (context.canApplyEntries()
                ? !isInLog && position.index() > log.getCommitIndex()
                : position.index() >= log.getAppliedIndex());
    if (isAccepted) {
      installingSnapshot = snapshot;
      context.stateMachineStatus = StateMachineStatus.INSTALLING_SNAPSHOT;
    }
    notifier.notifyHost();
    return isAccepted;
  }

  /**
   * Reports that the state machine durably holds the accepted snapshot. It applies the later
   * entries, but is incomplete until {@link #finishRepair}.
   */
  public void finishSnapshotInstall() {
    AppliedPosition snapshot = installingSnapshot;
    if (snapshot == null) {
      throw new IllegalStateException("memberId=" + context.memberId + " installs no snapshot");
    }
    installingSnapshot = null;
    context.stateMachineStatus = StateMachineStatus.APPLYING;
    context.isStateIncomplete = true;
    LogPosition position = snapshot.position();
    if (isLogDiscarded) {
      log.resetToSnapshot(snapshot);
      roles.recordLogReset();
    } else if (position.index() > log.getLastIndex()) {
      if (log.getCommitIndex() < log.getLastIndex()) {
        context.host.reportSupersededEntries(log.getCommitIndex() + 1, log.getLastPosition());
      }
    } else if (!log.getEntries().containsPosition(position.index(), position.term())) {
      context.reportDiscardedEntries(log.getCommitIndex() + 1);
    }
    log.restoreSnapshot(snapshot);
    roles.recordSnapshot(position.index());
    scheduleFlush();
  }

  /**
   * Returns whether the state machine may hold entries that a confirmation has discarded. A
   * snapshot must then replace all of its data, because no index tells which part is valid.
   */
  public boolean isStateOfEarlierHistory() {
    return !HistoryNumbers.isSameHistory(log.getAppliedPosition().position().term(), getTerm());
  }

  /**
   * Returns whether another member's state at {@code appliedPosition} is one that this log passes
   * through, so that it may contribute to a repair.
   */
  public boolean isInHistory(LogPosition appliedPosition) {
    return HistoryNumbers.isSameHistory(appliedPosition.term(), log.getEntries().getLastTerm());
  }

  /** Reports that the state machine durably holds all data from before its snapshot. */
  public void finishRepair() {
    context.isStateIncomplete = false;
    scheduleFlush();
  }

  /**
   * Reports that the state machine cannot be read. The replica stops leading and applying, and
   * demands a snapshot, but still votes and acknowledges. A running install ends.
   */
  public void suspendStateMachine() {
    installingSnapshot = null;
    context.stateMachineStatus = StateMachineStatus.SNAPSHOT_REQUIRED;
    roles.abandonRole();
    scheduleFlush();
  }

  /** Reverses {@link #suspendStateMachine} for a state machine that has proved intact. */
  public void resumeStateMachine() {
    context.stateMachineStatus = StateMachineStatus.APPLYING;
    scheduleFlush();
  }

  /**
   * States what the host knows of its disk. It has no effect on an admitted process.
   *
   * @param diskId random, durable, and equal in all calls
   * @param mayBeCurrent false if the disk is known to have lost data, or is not examined yet
   */
  public void describeDisk(long diskId, boolean mayBeCurrent) {
    context.admission.describeDisk(diskId, mayBeCurrent);
  }

  /**
   * Lets this process count toward a majority before its admission. The caller asserts that the
   * disk holds every vote and acknowledgement of this member, and that no other process of the
   * member exists. A false assertion can lose earlier commits, and without {@link #startHistory}
   * also later ones. It is not durable.
   *
   * @param reportedIncarnations those of this member in the latest memberships of the others
   */
  public void confirmDisk(Collection<Long> reportedIncarnations) {
    context.admission.confirmDisk(reportedIncarnations);
  }

  /**
   * Enters a new {@linkplain HistoryNumbers history}, so that this member counts for no leader of
   * an earlier one.
   *
   * @param wallClockSeconds orders this history after those that no reachable member remembers
   */
  public void startHistory(long wallClockSeconds) {
    roles.startHistory(wallClockSeconds);
    scheduleFlush();
  }

  /**
   * Lets this process count toward a majority only beside {@code witnessId}, or without that
   * condition for 0. The next admission also ends it. See {@link QuorumRules}.
   *
   * @return a log that is not behind this position covers all earlier votes and acknowledgements
   */
  public LogPosition setWitness(int witnessId) {
    context.admission.setWitness(witnessId);
    scheduleFlush();
    return new LogPosition(log.getLastIndex(), context.getTerm());
  }

  /**
   * Lets the successors of {@code incarnations} count beside this admitted process. The caller
   * asserts that each of those has this member as its witness and will keep it, and that this log
   * has reached the position of that {@link #setWitness} during the present admission.
   */
  public void setFencedIncarnations(List<Long> incarnations) {
    context.admission.setFencedIncarnations(incarnations);
    scheduleFlush();
  }

  /**
   * Returns to recovery mode like a new process, which keeps its witness.
   *
   * @param newToken random
   */
  public void renounceAdmission(long newToken) {
    roles.abandonRole();
    context.admission.renounceAdmission(newToken);
    scheduleFlush();
  }

  /** Returns the incarnation of this process, or {@link Admission#NO_INCARNATION} if recovering. */
  public long getIncarnation() {
    return context.admission.getCredential() instanceof Credential.Admitted admitted
        ? admitted.incarnation()
        : Admission.NO_INCARNATION;
  }

  /** Returns the argument of {@link #setWitness} that is in effect. */
  public int getWitnessId() {
    return context.admission.getCredential().witnessId();
  }

  /**
   * Returns whether another disk has a committed admission, and no later one names {@code diskId}.
   */
  public boolean isDiskSuperseded(long diskId) {
    return !context.quorumRules.mayBeCurrent(
        context.memberId, new Credential.Recovering(0, diskId, true, List.of()));
  }

  /** Extends {@link #isReplacedBy} to earlier starts in this process. Call it before any input. */
  public void continueHistory(AdmissionHistory history) {
    context.admission.continueHistory(history);
  }

  /**
   * Returns whether the log of another member admits another process after this one. This process
   * then counts in no quorum with that member, and the host must stop it.
   *
   * @param membership the one at {@code lastPosition}, the end of that log
   * @param commitIndex that of the other member
   */
  public boolean isReplacedBy(Membership membership, LogPosition lastPosition, long commitIndex) {
    return context.admission.isReplacedBy(membership, lastPosition, commitIndex);
  }

  /**
   * Returns whether a later history lacks the admission of this process, which then counts in no
   * quorum until it {@linkplain #renounceAdmission renounces} that. Requires that {@link
   * #isReplacedBy} is false.
   */
  public boolean isAdmissionDiscarded(Membership membership, LogPosition lastPosition) {
    return context.admission.isDiscardedBy(membership, lastPosition);
  }

  /** Stops all activity. No further message is sent and no further notification is delivered. */
  public void close() {
    context.isClosed = true;
    roles.abandonRole();
    notifier.close();
  }

  public int getMemberId() {
    return context.memberId;
  }

  public RaftRole getRole() {
    return roles.getRole();
  }

  /** Returns the leader of the current term, or 0 if it is unknown or suspected. */
  public int getLeaderId() {
    return roles.getLeaderId();
  }

  public long getTerm() {
    return context.getTerm();
  }

  /**
   * Returns the number of the latest history in which this member knows of a commit. It supports no
   * log of an earlier one, also after a restart.
   */
  public long getCommittedHistoryNumber() {
    return context.termState.getCommittedHistoryNumber();
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** Returns the highest commit index that the leader has announced, or 0 if it is silent. */
  public long getLeaderCommitIndex() {
    return roles.getLeaderCommitIndex();
  }

  public long getAppliedIndex() {
    return log.getAppliedIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  /** Returns the applied position. During {@link RaftHost#applyEntry} it excludes that entry. */
  public AppliedPosition getAppliedPosition() {
    return log.getAppliedPosition();
  }

  /** Returns the membership in effect, which may not be committed. */
  public Membership getMembership() {
    return log.getMembership();
  }

  public boolean isMembershipCommitted() {
    return log.isMembershipCommitted();
  }

  /** Returns whether this process has yet to be admitted. */
  public boolean isRecovering() {
    return context.admission.isRecovering();
  }

  /**
   * Returns a committed index that a majority of the voters has held beside complete states. The
   * store must keep all later entries, also after a restart, when this index starts at 0. A member
   * that holds this index therefore never needs a snapshot. See journal/repair-in-place.md.
   */
  public long getSecuredIndex() {
    return context.securedIndex;
  }

  /**
   * Returns the index after which lagging members need the entries, according to the latest leader.
   * Any voter may lead when they return, so it should keep those while it has the space.
   */
  public long getRetainedIndex() {
    return context.retainedIndex;
  }

  /** Sets the {@link #getRetainedIndex} that this leader announces. */
  public void setRetainedIndex(long index) {
    context.retainedIndex = index;
  }

  /** Returns whether the state machine is complete, so that it may serve requests. */
  public boolean isStateMachineUsable() {
    return context.isStateMachineUsable();
  }

  /** Returns whether this replica is a ready leader that is not transferring its leadership. */
  public boolean isAcceptingProposals() {
    Leader leader = roles.getLeader();
    return leader != null && leader.isAcceptingProposals();
  }

  /**
   * Returns whether this leader's commits depend on an incomplete member, while one of the two has
   * no space for unsecured entries. The host must then propose nothing that adds data.
   */
  public boolean isUnsecuredLogFull() {
    Leader leader = roles.getLeader();
    return leader != null && leader.isUnsecuredLogFull();
  }

  /** Returns whether this replica leads, and a quorum of the voters has room for new entries. */
  public boolean hasAppendQuorum() {
    Leader leader = roles.getLeader();
    return leader != null && leader.hasAppendQuorum();
  }

  /**
   * Returns whether this replica leads, and a quorum of the voters stores new entries without a
   * catch-up and {@linkplain RaftHost#canRetainEntries has space}.
   */
  public boolean hasQuorumWithSpace(IntPredicate isFollowerAvailable) {
    Leader leader = roles.getLeader();
    return leader != null && leader.hasQuorumWithSpace(isFollowerAvailable);
  }

  /**
   * Returns the voters that {@linkplain RaftHost#canRetainEntries lack space}, or an empty list if
   * this replica does not lead.
   */
  public List<Integer> listVotersWithoutSpace() {
    Leader leader = roles.getLeader();
    return leader == null ? List.of() : leader.listVotersWithoutSpace();
  }

  /** Returns whether unapplied or non-durable entries exceed {@code maxBacklogBytes}. */
  public boolean isBacklogged() {
    return log.countBytesAfter(Math.min(log.getAppliedIndex(), log.getDurableIndex()))
        > context.settings.maxBacklogBytes();
  }

  /** Returns the status of each other member, or an empty list if this replica does not lead. */
  public List<FollowerStatus> getFollowerStatuses() {
    Leader leader = roles.getLeader();
    return leader == null ? List.of() : leader.getFollowerStatuses();
  }

  private boolean isActive() {
    return isStoreAligned && !context.isClosed;
  }

  private void alignStore() {
    LogPosition applied = log.getAppliedPosition().position();
    RaftLogStore store = context.store;
    // If the store ends before the applied position or disagrees with it, new entries would follow
    // a gap or a conflicting entry, and the next startup would discard them. A store that agrees is
    // kept, since it serves lagging followers.
    store.readEntries(
        applied.index(),
        applied.index(),
        1,
        stored -> {
          boolean isInStore = !stored.isEmpty() && stored.getFirst().term() == applied.term();
          if (!isInStore && !context.isClosed) {
            store.resetLog(applied);
          }
          isStoreAligned = true;
        });
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !context.isClosed) {
      isFlushScheduled = true;
      context.host.deferTask(flushTask);
    }
  }

  private void flushEvents() {
    isFlushScheduled = false;
    if (isActive()) {
      log.requestSync();
      roles.flushMessages();
      notifier.notifyHost();
    }
  }
}
