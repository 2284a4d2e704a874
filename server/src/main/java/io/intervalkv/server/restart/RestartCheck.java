package io.intervalkv.server.restart;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.HistoryNumbers;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.formation.NodeReplacedException;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.PeerMonitor;
import io.intervalkv.server.peer.ReplicaReport;
import io.intervalkv.server.time.ClusterClock;
import io.intervalkv.storage.wal.DurablePosition;
import io.intervalkv.storage.wal.WriteAheadLog;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the disk of one loop its id, collects the evidence against it, and witnesses the disks of
 * its peers. Each Raft message carries the log's durable position. After a restart, each peer
 * reports the highest position that it remembers, and a log behind that is old.
 *
 * <p>Raft's quorum rules tolerate a minority of old disks without this evidence. It keeps a shard
 * from serving with a majority of them, and an operator from confirming one. See
 * docs/disk-faults.md.
 */
public final class RestartCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartCheck.class);

  /**
   * The low bits of an incarnation count checks, and the high bits hold an epoch of the map or a
   * history number.
   */
  private static final int INCARNATION_EPOCH_SHIFT = 16;

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The running loop. */
  public interface Host {
    EventLoop getEventLoop();

    ClusterMap getClusterMap();

    void countEvent(String counterName);

    void sendToNode(
        int nodeId, Request request, long deadlineNanos, ShardRequester.ReplyHandler handler);

    /** Removes {@code shardId} from the lost shards of the node record. */
    void completeRecovery(int shardId, Runnable onDurable);

    /** Reports whether any replica of the loop has a witness. */
    void reportPromiseState(boolean hasPromise);

    /** Calls {@link RestartCheck#markReplicasSuspect} on each loop of the node. */
    void reportOldDisk();
  }

  private final Host host;
  private final WriteAheadLog log;
  private final RaftTransport transport;
  private final PeerMonitor peerMonitor;
  private final int endpoint;
  private final long diskId;
  private final List<ReplicaCheck> replicas = new ArrayList<>();
  private final List<ReplicaCheck> uncheckedReplicas = new ArrayList<>();

  /**
   * Random and positive. It is the id of the queries, so that reports for an earlier process are
   * ignored.
   */
  private final long processId;

  private boolean isStarted;
  private long nextQueryNanos;

  private List<Integer> lostShardIds = List.of();

  /** Includes the replicas whose finished check is not durable yet. */
  private int uncheckedCount;

  /** Those of the unchecked replicas that were added after {@link #start}. */
  private final List<ReplicaCheck> newReplicas = new ArrayList<>();

  public RestartCheck(
      Host host, WriteAheadLog log, PeerMonitor peerMonitor, ClusterClock clock, int endpoint) {
    this.host = host;
    this.log = log;
    this.peerMonitor = peerMonitor;
    this.transport = new RaftTransport(log, peerMonitor, clock);
    this.endpoint = endpoint;
    long storedDiskId = CheckState.decode(log.getCheckState()).diskId();
    this.diskId = storedDiskId != 0 ? storedDiskId : host.getEventLoop().getRandom().nextLong() | 1;
    this.processId = host.getEventLoop().getRandom().nextLong(1, 1L << 62);
  }

  /** Adds a replica that is in recovery mode. One that is added after {@link #start} is new. */
  public void addReplica(int shardId, RaftReplica raft) {
    Promiser promiser =
        new Promiser(
            shardId,
            raft,
            host,
            peerMonitor::getPeer,
            () ->
                findReplica(shardId)
                    .map(ReplicaCheck::findLatestMembership)
                    .orElse(raft.getMembership()),
            onDurable -> {
              saveState();
              log.runAfterDurable(onDurable);
            });
    ReplicaCheck replica =
        new ReplicaCheck(shardId, raft, host, transport::getWitness, diskId, promiser);
    replicas.add(replica);
    uncheckedReplicas.add(replica);
    uncheckedCount++;
    if (isStarted) {
      // An earlier replica on this endpoint may have voted, and was deleted.
      replica.condition = DataCondition.LOST;
      newReplicas.add(replica);
      host.countEvent("replicas_created");
      saveState();
    }
  }

  /** Call it in the task that removes the replica from the log. */
  public void removeReplica(int shardId) {
    replicas.removeIf(replica -> replica.shardId == shardId);
    if (uncheckedReplicas.removeIf(replica -> replica.shardId == shardId)) {
      uncheckedCount--;
      newReplicas.removeIf(replica -> replica.shardId == shardId);
      raiseIncarnationIfChecked();
    }
    saveState();
  }

  /**
   * Starts the check, or resumes an interrupted one. Call it in the task that first writes to the
   * log, so that the position at startup is durable with the first batch that advances it.
   *
   * @param lostShardIds the shards whose replicas the node record lists as recovering
   * @param lostLogShardIds the shards whose entries were damaged in the log
   */
  public void start(List<Integer> lostShardIds, Set<Integer> lostLogShardIds) {
    this.lostShardIds = lostShardIds;
    isStarted = true;
    boolean isLogNew = log.getCheckState().length == 0;
    CheckState state = CheckState.decode(log.getCheckState());
    state
        .uncheckedPositions()
        .forEach((peerId, position) -> transport.getWitness(peerId).uncheckedPosition = position);
    for (ReplicaCheck replica : replicas) {
      // A log that does not list the replica has deleted it, or has yet to receive it.
      // The node record lags behind the log, which holds the verdict from its first batch on.
      DataCondition unlistedCondition =
          isLogNew && !lostShardIds.contains(replica.shardId)
              ? DataCondition.INTACT
              : DataCondition.LOST;
      replica.condition =
          lostLogShardIds.contains(replica.shardId)
              ? DataCondition.LOST
              : state.conditionsByShardId().getOrDefault(replica.shardId, unlistedCondition);
      replica.listOtherMembers().forEach(transport::getWitness);
      replica.raft.setWitness(
          state.witnessIdsByShardId().getOrDefault(replica.shardId, Endpoints.NONE));
    }
    for (Witness witness : transport.getWitnesses()) {
      witness.confirmedPosition = state.confirmedPositions().get(witness.peer.getEndpoint());
    }
    if (log.hasUnverifiedTail()) {
      host.countEvent(CounterNames.UNVERIFIED_LOG_TAILS);
      LOGGER.warn(
          "The log of {} ends with a torn write or with damage, or an earlier release did not close it. Its replicas may lack their last entries",
          Endpoints.formatEndpoint(endpoint));
      uncheckedReplicas.forEach(ReplicaCheck::markSuspect);
    }
    saveState();
  }

  /** Records a sign that the replicas which are not admitted yet have lost data. */
  public void markReplicasSuspect() {
    uncheckedReplicas.forEach(ReplicaCheck::markSuspect);
    saveState();
  }

  /**
   * Logs the end of a recovery at once, and so before any entry that the leader appends after it
   * has seen that end. The promotion of a learner relies on this order.
   */
  public void handleRecoveryEnd(int shardId) {
    uncheckedReplicas.stream()
        .filter(replica -> replica.shardId == shardId)
        .findFirst()
        .ifPresentOrElse(this::finishCheck, this::saveState);
  }

  /** Returns the count of replicas that have yet to record durably that their disk is current. */
  public int getUncheckedCount() {
    return uncheckedCount;
  }

  /** Is like {@link #getUncheckedCount}, without the new replicas that are still moving here. */
  public long countUncheckedMembers() {
    return uncheckedCount
        - newReplicas.stream()
            .map(replica -> host.getClusterMap().getShard(replica.shardId))
            .filter(shard -> !shard.replicas().contains(endpoint))
            .count();
  }

  /** Returns the count of replicas whose shards wait for a member, or for {@link #confirmDisk}. */
  public long getUnconfirmedCount() {
    return replicas.stream().filter(ReplicaCheck::isConfirmationRequired).count();
  }

  /** Is like {@link #getUnconfirmedCount}, but counts only those that may have lost data. */
  public long getSuspectCount() {
    return replicas.stream()
        .filter(replica -> replica.isConfirmationRequired() && replica.isSuspect())
        .count();
  }

  /** Is like {@link #getUnconfirmedCount}, but counts only those that wait for their witness. */
  public long getPromisedCount() {
    return replicas.stream()
        .filter(replica -> replica.isConfirmationRequired() && replica.isWitnessAbsent())
        .count();
  }

  /**
   * Applies an operator's confirmation to the replicas that wait for it now.
   *
   * @param isDataLossAccepted whether it also applies to those that may have lost data
   */
  public void confirmDisk(boolean isDataLossAccepted) {
    List<ReplicaCheck> confirmedReplicas =
        replicas.stream()
            .filter(ReplicaCheck::isConfirmationRequired)
            .filter(replica -> isDataLossAccepted || !replica.isSuspect())
            .toList();
    if (confirmedReplicas.isEmpty()) {
      return;
    }
    for (Witness witness : transport.getWitnesses()) {
      if (witness.confirmedPosition == null) {
        witness.confirmedPosition = witness.uncheckedPosition;
      }
    }
    saveState();
    confirmedReplicas.forEach(ReplicaCheck::confirmDisk);
  }

  /** Lets each replica that a restart would leave without a quorum make its last promise. */
  public void prepareStop() {
    replicas.forEach(replica -> replica.promiser.prepareStop());
  }

  /** Returns whether a witness has yet to accept a promise of {@link #prepareStop}. */
  public boolean isStopPremature() {
    return replicas.stream().anyMatch(replica -> replica.promiser.isStopPremature());
  }

  public RaftTransport getTransport() {
    return transport;
  }

  /** Must see each frame before a replica does. */
  public void handleFrame(Peer sender, PeerFrame frame) {
    Witness witness = transport.getWitness(sender.getEndpoint());
    switch (frame) {
      case PeerFrame.RaftFrame raftFrame ->
          witness.peerPosition.advanceTo(raftFrame.senderPosition());
      case PeerFrame.DiskPosition update -> witness.peerPosition.advanceTo(update.senderPosition());
      case PeerFrame.DiskQuery query -> sender.sendFrame(createReport(sender, query.queryId()));
      case PeerFrame.DiskReport report -> handleReport(witness, report);
      case PeerFrame.PromiseFrame promiseFrame ->
          findReplica(promiseFrame.shardId())
              .ifPresent(replica -> replica.handlePromiseFrame(sender, promiseFrame));
      default -> {}
    }
  }

  private Optional<ReplicaCheck> findReplica(int shardId) {
    return replicas.stream().filter(replica -> replica.shardId == shardId).findFirst();
  }

  public void tick(long nowNanos) {
    boolean areReportsRequired = false;
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).tick(nowNanos);
      areReportsRequired |= replicas.get(index).areReportsRequired();
    }

    boolean isQueryDue = areReportsRequired && nowNanos >= nextQueryNanos;
    if (isQueryDue) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    }
    for (Witness witness : transport.getWitnesses()) {
      if (isQueryDue || witness.uncheckedPosition != null) {
        witness.peer.sendFrame(new PeerFrame.DiskQuery(processId));
      }
      transport.sendPosition(witness);
    }
  }

  private void finishCheck(ReplicaCheck replica) {
    replica.condition = DataCondition.INTACT;
    uncheckedReplicas.remove(replica);
    raiseIncarnationIfChecked();
    saveState();
    Runnable completion =
        () -> {
          uncheckedCount--;
          newReplicas.remove(replica);
        };
    log.runAfterDurable(
        () -> {
          if (lostShardIds.contains(replica.shardId)) {
            host.completeRecovery(replica.shardId, completion);
          } else {
            completion.run();
          }
        });
  }

  /**
   * A peer that has not answered may remember lost writes, which no replica depends on now. So may
   * a peer of an earlier epoch, which was not asked, and a member of a discarded history.
   */
  private void raiseIncarnationIfChecked() {
    if (uncheckedReplicas.isEmpty()) {
      long epoch = host.getClusterMap().getEpoch();
      for (ReplicaCheck replica : replicas) {
        epoch = Math.max(epoch, HistoryNumbers.getHistoryNumber(replica.raft.getTerm()));
      }
      log.setIncarnation(Math.max(log.getIncarnation() + 1, epoch << INCARNATION_EPOCH_SHIFT));
      log.runAfterDurable(transport::publishPosition);
    }
  }

  /**
   * @param queryId that of the answered {@link PeerFrame.DiskQuery}, or 0
   */
  public PeerFrame.DiskReport createReport(Peer receiver, long queryId) {
    List<ReplicaReport> reports =
        replicas.stream()
            .filter(replica -> replica.listOtherMembers().contains(receiver.getEndpoint()))
            .map(ReplicaCheck::createReport)
            .toList();
    return new PeerFrame.DiskReport(
        queryId, transport.getWitness(receiver.getEndpoint()).peerPosition.getPosition(), reports);
  }

  /** Stops a replaced process that no leader reaches, and ends a discarded admission. */
  private void checkAdmissions(List<ReplicaReport> reports) {
    for (ReplicaReport report : reports) {
      for (ReplicaCheck replica : replicas) {
        if (replica.shardId != report.shardId()) {
          continue;
        }
        if (replica.raft.isReplacedBy(
            report.membership(), report.lastPosition(), report.commitIndex())) {
          throw new NodeReplacedException(endpoint, replica.shardId);
        }
        if (replica.raft.isAdmissionDiscarded(report.membership(), report.lastPosition())) {
          replica.promiser.renounceAdmission();
        }
      }
    }
  }

  private void handleReport(Witness witness, PeerFrame.DiskReport report) {
    checkAdmissions(report.replicas());
    if (report.queryId() != processId) {
      return;
    }
    witness.report = report;
    witness.reportNanos = host.getEventLoop().getMonotonicNanos();
    if (witness.uncheckedPosition != null) {
      if (report.witnessedPosition().compareTo(witness.uncheckedPosition) > 0) {
        recordOldDisk(witness.peer, witness.uncheckedPosition, report.witnessedPosition());
      }
      verifyConfirmation(witness, report.witnessedPosition());
      witness.uncheckedPosition = null;
      saveState();
      log.runAfterDurable(() -> witness.canSendPositions = true);
    }
  }

  private void verifyConfirmation(Witness witness, DurablePosition witnessedPosition) {
    DurablePosition confirmedPosition = witness.confirmedPosition;
    witness.confirmedPosition = null;
    if (confirmedPosition != null && witnessedPosition.compareTo(confirmedPosition) > 0) {
      host.countEvent(CounterNames.FALSE_CONFIRMATIONS);
      LOGGER.error(
          "An operator has confirmed the disk of {} at {}, but {} has seen {}. Acknowledged commits may be lost",
          Endpoints.formatEndpoint(endpoint),
          confirmedPosition,
          witness.peer,
          witnessedPosition);
    }
  }

  private void recordOldDisk(
      Peer peer, DurablePosition position, DurablePosition witnessedPosition) {
    host.countEvent("old_disk_reports");
    LOGGER.warn(
        "The disk of {} is old: its log started at {}, but {} has seen {}. {} replicas must catch up",
        Endpoints.formatEndpoint(endpoint),
        position,
        peer,
        witnessedPosition,
        uncheckedReplicas.size());
    for (ReplicaCheck replica : uncheckedReplicas) {
      replica.condition = DataCondition.LOST;
      replica.describeDisk();
    }
    // The other loops share the disk, but their peers may have seen none of their lost writes.
    host.reportOldDisk();
    // The peer ignores positions below its memory. The verdict is in the same batch as this record.
    if (witnessedPosition.incarnation() >= log.getIncarnation()) {
      log.setIncarnation(witnessedPosition.incarnation() + 1);
    }
  }

  private void saveState() {
    CheckState state = CheckState.createEmpty(diskId);
    for (ReplicaCheck replica : replicas) {
      state.conditionsByShardId().put(replica.shardId, replica.condition);
      if (replica.raft.getWitnessId() != Endpoints.NONE) {
        state.witnessIdsByShardId().put(replica.shardId, replica.raft.getWitnessId());
      }
    }
    // After a restart, a position that no replica awaits would mark the checked ones as old.
    boolean arePositionsRequired =
        uncheckedReplicas.stream().anyMatch(replica -> !replica.isLost());
    for (Witness witness : transport.getWitnesses()) {
      if (witness.uncheckedPosition != null && arePositionsRequired) {
        state.uncheckedPositions().put(witness.peer.getEndpoint(), witness.uncheckedPosition);
      }
      if (witness.confirmedPosition != null) {
        state.confirmedPositions().put(witness.peer.getEndpoint(), witness.confirmedPosition);
      }
    }
    host.reportPromiseState(!state.witnessIdsByShardId().isEmpty());
    log.saveCheckState(state.encodeToBytes());
  }
}
