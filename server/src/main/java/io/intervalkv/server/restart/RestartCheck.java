package io.intervalkv.server.restart;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.PeerMonitor;
import io.intervalkv.server.peer.ReplicaReport;
import io.intervalkv.storage.wal.DurablePosition;
import io.intervalkv.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the replicas of one loop from voting with an old disk, and witnesses the disks of its
 * peers. Each Raft message carries the log's durable position. After a restart, each peer reports
 * the highest position that it remembers, and a log behind that is old. See docs/disk-faults.md.
 */
public final class RestartCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartCheck.class);

  /** The low bits of an incarnation count checks, and the high bits hold an epoch of the map. */
  private static final int INCARNATION_EPOCH_SHIFT = 16;

  /** The running loop. */
  public interface Host {
    EventLoop getEventLoop();

    ClusterMap getClusterMap();

    void countEvent(String counterName);

    /** Removes {@code shardId} from the lost shards of the node record. */
    void completeRecovery(int shardId, Runnable onDurable);
  }

  private final Host host;
  private final WriteAheadLog log;
  private final PeerMonitor peerMonitor;
  private final int endpoint;
  private final RestartQuorum quorum;
  private final List<Witness> witnesses = new ArrayList<>();
  private final List<ReplicaCheck> replicas = new ArrayList<>();
  private final List<ReplicaCheck> uncheckedReplicas = new ArrayList<>();

  /** Random. It is also the first round id, so that reports for an earlier process are ignored. */
  private final long processId;

  private final DurablePosition startPosition;
  private boolean isStarted;
  private long roundId;
  private List<Integer> lostShardIds = List.of();

  /** Includes the replicas whose finished check is not durable yet. */
  private int uncheckedCount;

  public RestartCheck(
      Host host, WriteAheadLog log, PeerMonitor peerMonitor, int endpoint, RestartQuorum quorum) {
    this.host = host;
    this.log = log;
    this.peerMonitor = peerMonitor;
    this.endpoint = endpoint;
    this.quorum = quorum;
    this.processId = host.getEventLoop().getRandom().nextLong(1, 1L << 62);
    this.roundId = processId;
    this.startPosition = log.getDurablePosition();
  }

  /** Adds a replica that is in recovery mode. One that is added after {@link #start} is new. */
  public void addReplica(int shardId, RaftReplica raft) {
    ReplicaCheck replica = new ReplicaCheck(shardId, raft, host);
    replicas.add(replica);
    uncheckedReplicas.add(replica);
    uncheckedCount++;
    if (isStarted) {
      // An earlier replica on this endpoint may have voted, and was deleted.
      replica.suspicion = DiskSuspicion.OLD;
      host.countEvent("replicas_created");
      saveState();
    }
  }

  /** Call it in the task that removes the replica from the log. */
  public void removeReplica(int shardId) {
    replicas.removeIf(replica -> replica.shardId == shardId);
    if (uncheckedReplicas.removeIf(replica -> replica.shardId == shardId)) {
      uncheckedCount--;
      raiseIncarnationIfChecked();
    }
    saveState();
  }

  /**
   * Starts the check, or resumes an interrupted one. Call it in the task that first writes to the
   * log, so that the position at startup is durable with the first batch that advances it.
   *
   * @param lostShardIds the shards whose replicas the node record lists as recovering
   */
  public void start(List<Integer> lostShardIds) {
    this.lostShardIds = lostShardIds;
    isStarted = true;
    boolean isLogNew = log.getCheckState().length == 0;
    CheckState state = CheckState.decode(log.getCheckState());
    state
        .uncheckedPositions()
        .forEach((peerId, position) -> getWitness(peerId).uncheckedPosition = position);
    for (ReplicaCheck replica : replicas) {
      // A log that does not list the replica has deleted it, or has yet to receive it.
      replica.suspicion =
          state
              .suspicions()
              .getOrDefault(replica.shardId, isLogNew ? DiskSuspicion.NONE : DiskSuspicion.OLD);
      // The node record lags behind the log, which holds the verdict from its first batch on.
      if (isLogNew && lostShardIds.contains(replica.shardId)) {
        replica.suspicion = DiskSuspicion.OLD;
      } else if (replica.suspicion == DiskSuspicion.NONE && !log.hasOriginalFiles()) {
        replica.suspicion = DiskSuspicion.COPIED;
      }
      replica.listOtherMembers().forEach(this::getWitness);
    }
    if (!log.hasOriginalFiles() && !log.getDurablePosition().equals(DurablePosition.START)) {
      LOGGER.warn(
          "The log of {} is a copy. Its replicas vote once all other members have answered, or once they have caught up",
          Endpoints.formatEndpoint(endpoint));
    }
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
        .filter(ReplicaCheck::finishIfCurrent)
        .ifPresent(this::finishCheck);
  }

  /** Returns the count of replicas that have yet to record durably that their disk is current. */
  public int getUncheckedCount() {
    return uncheckedCount;
  }

  /** Sends {@code message} with the durable position, or drops it if that must not be sent yet. */
  public void sendMessage(int memberId, int shardId, RaftMessage message) {
    Witness witness = getWitness(memberId);
    if (witness.canSendPositions) {
      witness.lastSentPosition = log.getDurablePosition();
      witness.peer.sendFrame(new PeerFrame.RaftFrame(shardId, witness.lastSentPosition, message));
    }
  }

  /** Must see each frame before a replica does. */
  public void handleFrame(Peer sender, PeerFrame frame) {
    Witness witness = getWitness(sender.getEndpoint());
    switch (frame) {
      case PeerFrame.RaftFrame raftFrame ->
          witness.peerPosition.advanceTo(raftFrame.senderPosition());
      case PeerFrame.DiskPosition update -> witness.peerPosition.advanceTo(update.senderPosition());
      case PeerFrame.DiskQuery query -> sendReport(witness, query.roundId());
      case PeerFrame.DiskReport report -> handleReport(witness, report);
      default -> {}
    }
  }

  public void tick(long nowNanos) {
    boolean areReportsRequired = !uncheckedReplicas.isEmpty() && evaluateReplicas(nowNanos);
    DurablePosition position = log.getDurablePosition();
    for (Witness witness : witnesses) {
      if (areReportsRequired || witness.uncheckedPosition != null) {
        witness.peer.sendFrame(new PeerFrame.DiskQuery(roundId));
      }
      if (witness.canSendPositions
          && witness.peer.isResponsive()
          && !position.equals(witness.lastSentPosition)) {
        witness.lastSentPosition = position;
        witness.peer.sendFrame(new PeerFrame.DiskPosition(position));
      }
    }
  }

  /** Returns whether further reports can help a replica. */
  private boolean evaluateReplicas(long nowNanos) {
    for (ReplicaCheck replica : List.copyOf(uncheckedReplicas)) {
      if (replica.finishIfCurrent()) {
        finishCheck(replica);
      } else {
        replica.evaluateReports(
            replica.listOtherMembers().stream().map(this::getWitness).toList(), quorum, nowNanos);
      }
    }
    return areReportsRequired();
  }

  private boolean areReportsRequired() {
    return uncheckedReplicas.stream().anyMatch(replica -> replica.suspicion != DiskSuspicion.OLD);
  }

  private void finishCheck(ReplicaCheck replica) {
    uncheckedReplicas.remove(replica);
    raiseIncarnationIfChecked();
    saveState();
    log.runAfterDurable(
        () -> {
          if (lostShardIds.contains(replica.shardId)) {
            host.completeRecovery(replica.shardId, () -> uncheckedCount--);
          } else {
            uncheckedCount--;
          }
        });
  }

  /**
   * A peer that has not answered may remember lost writes, which no replica depends on now. So may
   * a peer of an earlier epoch, which was not asked.
   */
  private void raiseIncarnationIfChecked() {
    if (uncheckedReplicas.isEmpty()) {
      log.setIncarnation(
          Math.max(
              log.getIncarnation() + 1,
              host.getClusterMap().getEpoch() << INCARNATION_EPOCH_SHIFT));
    }
  }

  private void sendReport(Witness witness, long queryRoundId) {
    List<ReplicaReport> reports =
        replicas.stream()
            .filter(
                replica -> replica.getShard().listMembers().contains(witness.peer.getEndpoint()))
            .map(ReplicaCheck::createReport)
            .toList();
    witness.peer.sendFrame(
        new PeerFrame.DiskReport(
            queryRoundId, processId, witness.peerPosition.getPosition(), reports));
  }

  private void handleReport(Witness witness, PeerFrame.DiskReport report) {
    if (report.roundId() < processId || report.roundId() > roundId) {
      return;
    }
    if (witness.uncheckedPosition != null) {
      if (report.witnessedPosition().compareTo(witness.uncheckedPosition) > 0) {
        recordOldDisk(witness.peer, witness.uncheckedPosition, report.witnessedPosition());
      }
      witness.uncheckedPosition = null;
      saveState();
      log.runAfterDurable(() -> witness.canSendPositions = true);
    }
    if (report.processId() != witness.processId) {
      // A leader can commit with an acknowledgement from before this restart, and then lose the
      // entry in a crash. Only reports that were requested after its restart show that entry.
      witness.processId = report.processId();
      roundId++;
      witnesses.forEach(other -> other.report = null);
    } else if (report.roundId() == roundId) {
      witness.report = report;
      witness.reportNanos = host.getEventLoop().getMonotonicNanos();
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
    uncheckedReplicas.forEach(replica -> replica.suspicion = DiskSuspicion.OLD);
    // The peer ignores positions below its memory. The verdict is in the same batch as this record.
    if (witnessedPosition.incarnation() >= log.getIncarnation()) {
      log.setIncarnation(witnessedPosition.incarnation() + 1);
    }
  }

  private void saveState() {
    CheckState state = CheckState.createEmpty();
    replicas.forEach(replica -> state.suspicions().put(replica.shardId, replica.suspicion));
    // After a restart, a position that no replica awaits would mark the checked ones as old.
    boolean arePositionsRequired = areReportsRequired();
    for (Witness witness : witnesses) {
      if (witness.uncheckedPosition != null && arePositionsRequired) {
        state.uncheckedPositions().put(witness.peer.getEndpoint(), witness.uncheckedPosition);
      }
    }
    log.saveCheckState(state.encodeToBytes());
  }

  /** A linear search avoids boxing on each message. */
  private Witness getWitness(int peerEndpoint) {
    for (int index = 0; index < witnesses.size(); index++) {
      if (witnesses.get(index).peer.getEndpoint() == peerEndpoint) {
        return witnesses.get(index);
      }
    }
    witnesses.add(
        new Witness(
            peerMonitor.getPeer(peerEndpoint),
            log.getWitnessedPosition(peerEndpoint),
            startPosition));
    return witnesses.getLast();
  }
}
