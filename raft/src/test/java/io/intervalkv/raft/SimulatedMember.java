package io.intervalkv.raft;

import static io.intervalkv.raft.SafetyChecker.requireTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One process of a member: a replica and its host, which checks the contract of the callbacks. */
final class SimulatedMember implements RaftHost {
  private static final int POLL_INTERVAL_MILLIS = 5;

  final int id;
  final SimulatedDisk disk;
  final SimulatedLogStore store;
  final RaftReplica replica;
  final List<String> notifications = new ArrayList<>();
  long stateHash;
  int discardCount;
  boolean isInstalling;
  boolean isAlive = true;
  boolean isApplyBlocked;
  boolean isConnectionFull;
  boolean avoidsLeadership;
  boolean canRetainEntries = true;
  long catchUpDelayNanos;
  int catchUpReservationCount;

  /** Whether another process of the member has run at the same time as this one. */
  boolean hasOverlapped;

  /** The promises of other members to this process that their owners have not released. */
  int heldPromiseCount;

  Consumer<LogEntry> applyListener = _ -> {};

  private final SimulatedCluster cluster;
  private final long committedCountAtStart;
  private long appliedIndex;
  private long readyTerm;
  private boolean isInCallback;
  private int repairedMillis;

  SimulatedMember(SimulatedCluster cluster, int id, SimulatedDisk disk) {
    this.cluster = cluster;
    this.id = id;
    this.disk = disk;
    committedCountAtStart = cluster.checker.getCommittedCount();
    stateHash = disk.stateHash;
    appliedIndex = disk.applied.position().index();
    store = new SimulatedLogStore(cluster, disk);
    replica =
        new RaftReplica(
            id, cluster.settings, this, store, cluster.random.split(), disk.readStartupState());
    disk.diskId = disk.diskId == 0 ? cluster.random.nextLong() : disk.diskId;
    replica.describeDisk(disk.diskId, !disk.isLost);
    if (disk.witnessId != 0) {
      replica.setWitness(disk.witnessId);
    }
    scheduleTask(POLL_INTERVAL_MILLIS, this::advanceRepair);
  }

  Credential getAdmittedCredential() {
    return new Credential.Admitted(replica.getMembership().getIncarnation(id));
  }

  /** Evaluates a report of {@code other}, as the server does. */
  boolean isReplacedAccordingTo(SimulatedMember other) {
    boolean isReplaced =
        replica.isReplacedBy(
            other.replica.getMembership(),
            other.replica.getLastPosition(),
            other.replica.getCommitIndex());
    requireTrue(
        hasOverlapped || !isReplaced,
        "replaced without a second process according to member",
        other.id);
    return isReplaced;
  }

  /** Makes the state machine durable, possibly ahead of the log. */
  void saveCheckpoint() {
    if (!disk.isStateLost && !isInstalling) {
      disk.applied = replica.getAppliedPosition();
      disk.stateHash = stateHash;
    }
  }

  /** Keeps the entries after the secured index, as every host must. */
  void compactLog() {
    saveCheckpoint();
    disk.compactLog(replica.getSecuredIndex());
  }

  /** Lets the secured index reach the commit index first, if it can. */
  void compactLogAfterHeartbeats() {
    cluster.runFor(
        (int) (4 * TimeUnit.NANOSECONDS.toMillis(cluster.settings.heartbeatIntervalNanos())));
    compactLog();
  }

  @Override
  public boolean canRetainEntries() {
    return canRetainEntries;
  }

  @Override
  public boolean canFetchEntries() {
    return cluster.canFetchEntries;
  }

  @Override
  public void reportDiscardedEntries(long firstIndex, LogPosition lastPosition) {
    discardCount++;
  }

  @Override
  public boolean avoidsLeadership() {
    return avoidsLeadership;
  }

  @Override
  public void sendMessage(int memberId, RaftMessage message) {
    if (message instanceof RaftMessage.AppendResponse response) {
      requireTrue(
          response.matchIndex() <= disk.getCoveredIndex(),
          "acknowledged non-durable index",
          response.matchIndex());
    } else if (message instanceof RaftMessage.VoteResponse vote
        && vote.isGranted()
        && !vote.isPreVote()) {
      requireTrue(
          disk.hardState.term() == vote.term() && disk.hardState.votedFor() == memberId,
          "sent non-durable vote in term",
          vote.term());
    } else if (message instanceof RaftMessage.AdvanceVote vote) {
      requireTrue(
          disk.hardState.term() == vote.term() && disk.hardState.votedFor() == memberId,
          "sent non-durable advance vote in term",
          vote.term());
    }
    cluster.sendMessage(new SimulatedCluster.Envelope(id, memberId, message));
  }

  @Override
  public boolean canSendEntries(int memberId) {
    return !isConnectionFull;
  }

  @Override
  public long paceCatchUp(int memberId, long sizeBytes) {
    catchUpReservationCount++;
    return catchUpDelayNanos;
  }

  @Override
  public long getElectionTimeoutNanos(int memberId) {
    return TimeUnit.MILLISECONDS.toNanos(SimulatedCluster.ELECTION_TIMEOUT_MILLIS);
  }

  @Override
  public void deferTask(Runnable task) {
    scheduleTask(0, task);
  }

  @Override
  public boolean applyEntry(LogEntry entry) {
    requireTrue(!isInCallback, "nested apply of index", entry.index());
    requireTrue(
        !disk.isStateLost && !isInstalling,
        "apply to an unusable state machine of index",
        entry.index());
    requireTrue(entry.index() == appliedIndex + 1, "apply out of order of index", entry.index());
    requireTrue(readyTerm == 0 || entry.term() == readyTerm, "unreported end of term", readyTerm);
    if (isApplyBlocked) {
      return false;
    }
    stateHash = cluster.checker.checkAppliedEntry(entry, replica.getTerm(), stateHash);
    appliedIndex++;
    isInCallback = true;
    applyListener.accept(entry);
    isInCallback = false;
    return true;
  }

  @Override
  public void onRoleChanged(RaftRole role, long term, int leaderId) {
    notifications.add(role.name());
    if (role == RaftRole.LEADER) {
      cluster.checker.checkElection(id, term, replica.getLastIndex() - 1);
    }
  }

  @Override
  public void onLeaderReady() {
    notifications.add("ready");
    requireTrue(!disk.isIncomplete, "ready with an incomplete state in term", replica.getTerm());
    requireTrue(readyTerm == 0, "readiness reported twice in term", readyTerm);
    readyTerm = replica.getTerm();
    long appliedTerm = replica.getAppliedPosition().position().term();
    requireTrue(appliedTerm == readyTerm, "ready with an applied term", appliedTerm);
  }

  @Override
  public void onLeadershipLost() {
    notifications.add("lost");
    requireTrue(readyTerm != 0, "loss without readiness in term", replica.getTerm());
    readyTerm = 0;
  }

  @Override
  public void onRecoveryFinished() {
    notifications.add("recovered");
    requireTrue(
        disk.getCoveredIndex() > committedCountAtStart,
        "recovered without an entry after index",
        committedCountAtStart);
    disk.isRepairingLoss |= disk.isRecovering && disk.isIncomplete;
    disk.isRecovering = false;
    disk.isLost = false;
    disk.witnessId = 0;
    cluster.recoveryCount++;
  }

  @Override
  public void onReplaced() {
    requireTrue(hasOverlapped, "replaced without a second process in term", replica.getTerm());
    notifications.add("replaced");
    scheduleTask(
        1,
        () -> {
          if (cluster.getMember(id).equals(this)) {
            cluster.restartMember(this);
          }
        });
  }

  /** A repair progresses only while a complete member that has applied as much is connected. */
  private void advanceRepair() {
    if (replica.needsSnapshot()) {
      fetchSnapshot(cluster.getMember(replica.getLeaderId()));
      return;
    }
    if (disk.isIncomplete
        && !disk.isStateLost
        && cluster.listOtherMembers(this).stream().anyMatch(this::canRepairFrom)
        && (repairedMillis += POLL_INTERVAL_MILLIS) >= cluster.repairDurationMillis) {
      finishRepair();
    }
    scheduleTask(POLL_INTERVAL_MILLIS, this::advanceRepair);
  }

  void finishRepair() {
    saveCheckpoint();
    disk.isIncomplete = false;
    disk.isRepairingLoss = false;
    replica.finishRepair();
  }

  private boolean canFetchFrom(SimulatedMember source) {
    return source.isAlive
        && cluster.isConnected(source.id, id)
        && source.replica.isStateMachineUsable();
  }

  private boolean canRepairFrom(SimulatedMember source) {
    return canFetchFrom(source) && source.appliedIndex >= appliedIndex;
  }

  private void fetchSnapshot(SimulatedMember leader) {
    boolean isSent = canRepairFrom(leader) && leader.appliedIndex > 0;
    AppliedPosition snapshot = leader.replica.getAppliedPosition();
    long snapshotHash = leader.stateHash;
    long term = replica.getTerm();
    scheduleTask(
        1 + cluster.drawNetworkDelayMillis(),
        () -> {
          isInstalling =
              isSent
                  && cluster.random.nextDouble() >= cluster.installAbortRate
                  && replica.startSnapshotInstall(term, snapshot);
          if (isInstalling) {
            scheduleTask(
                cluster.installDurationMillis, () -> finishInstall(snapshot, snapshotHash));
          } else {
            scheduleTask(POLL_INTERVAL_MILLIS, this::advanceRepair);
          }
        });
  }

  private void finishInstall(AppliedPosition snapshot, long snapshotHash) {
    disk.applied = snapshot;
    disk.stateHash = snapshotHash;
    disk.isStateLost = false;
    disk.isIncomplete = true;
    isInstalling = false;
    repairedMillis = 0;
    stateHash = snapshotHash;
    appliedIndex = snapshot.position().index();
    cluster.installCount++;
    replica.finishSnapshotInstall();
    scheduleTask(POLL_INTERVAL_MILLIS, this::advanceRepair);
  }

  private void scheduleTask(int delayMillis, Runnable task) {
    cluster.scheduleTask(
        delayMillis,
        () -> {
          if (isAlive) {
            task.run();
          }
        });
  }
}
