package io.intervalkv.server.restart;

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

  /** The running loop. */
  public interface Host {
    EventLoop getEventLoop();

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
  }

  /** Adds a replica that is in recovery mode. Call it before {@link #start}. */
  public void addReplica(int shardId, RaftReplica raft) {
    replicas.add(new ReplicaCheck(shardId, raft, host));
  }

  /**
   * Starts the check, or resumes an interrupted one. Call it in the task that first writes to the
   * log, so that the position at startup is durable with the first batch that advances it.
   *
   * @param lostShardIds the shards whose replicas the node record lists as recovering
   */
  public void start(List<Integer> lostShardIds) {
    this.lostShardIds = lostShardIds;
    CheckState state = CheckState.decode(log.getCheckState());
    for (ReplicaCheck replica : replicas) {
      replica.suspicion = state.suspicions().getOrDefault(replica.shardId, DiskSuspicion.NONE);
      if (lostShardIds.contains(replica.shardId)) {
        replica.suspicion = DiskSuspicion.OLD;
      } else if (replica.suspicion == DiskSuspicion.NONE && !log.hasOriginalFiles()) {
        replica.suspicion = DiskSuspicion.COPIED;
      }
      for (int memberId : replica.listOtherVoters()) {
        Witness witness = getWitness(memberId);
        witness.uncheckedPosition =
            state.uncheckedPositions().getOrDefault(memberId, log.getDurablePosition());
        witness.canSendPositions = false;
      }
    }
    if (!log.hasOriginalFiles() && !log.getDurablePosition().equals(DurablePosition.START)) {
      LOGGER.warn(
          "The log of {} is a copy. Its replicas vote once all other members have answered, or once they have caught up",
          Endpoints.formatEndpoint(endpoint));
    }
    uncheckedReplicas.addAll(replicas);
    uncheckedCount = replicas.size();
    saveState();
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
      if (!replica.finishIfCurrent()) {
        replica.evaluateReports(
            replica.listOtherVoters().stream().map(this::getWitness).toList(), quorum, nowNanos);
      } else {
        finishCheck(replica);
      }
    }
    return uncheckedReplicas.stream().anyMatch(replica -> replica.suspicion != DiskSuspicion.OLD);
  }

  private void finishCheck(ReplicaCheck replica) {
    uncheckedReplicas.remove(replica);
    if (uncheckedReplicas.isEmpty()) {
      // A peer that has not answered may remember lost writes, which no replica depends on now.
      log.setIncarnation(log.getIncarnation() + 1);
    }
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

  private void sendReport(Witness witness, long queryRoundId) {
    List<ReplicaReport> reports =
        replicas.stream()
            .filter(
                replica ->
                    replica.raft.getMembership().voters().contains(witness.peer.getEndpoint()))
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
    for (ReplicaCheck replica : uncheckedReplicas) {
      if (replica.suspicion != DiskSuspicion.NONE) {
        state.suspicions().put(replica.shardId, replica.suspicion);
      }
    }
    for (Witness witness : witnesses) {
      if (witness.uncheckedPosition != null && !uncheckedReplicas.isEmpty()) {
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
        new Witness(peerMonitor.addPeer(peerEndpoint), log.getWitnessedPosition(peerEndpoint)));
    return witnesses.getLast();
  }
}
