package io.intervalkv.server.replica;

import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.storage.state.ReplicaState;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outgoing snapshots of one replica, at most one per follower. */
final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);

  private final ReplicaEnvironment environment;
  private final SnapshotSettings settings;
  private final int shardId;
  private final RaftReplica raft;
  private final ReplicaState state;
  private final Map<Integer, OutgoingSnapshot> transfersByMemberId = new TreeMap<>();
  private final Map<Integer, CatchUp> catchUpsByMemberId = new TreeMap<>();
  private long lastTransferId;

  /**
   * A follower has installed a snapshot, and receives the entries after {@code index}.
   *
   * @param periodNanos the time in which the lag must decrease. It includes the duration of the
   *     snapshot, which is the cost of giving up, so a short delay starts no second one.
   */
  private record CatchUp(long index, long lagEntryCount, long startNanos, long periodNanos) {
    boolean isPeriodOver(long nowNanos) {
      return nowNanos - startNanos >= periodNanos;
    }
  }

  SnapshotSender(
      ReplicaEnvironment environment,
      SnapshotSettings settings,
      int shardId,
      RaftReplica raft,
      ReplicaState state) {
    this.environment = environment;
    this.settings = settings;
    this.shardId = shardId;
    this.raft = raft;
    this.state = state;
  }

  void startTransfer(Peer receiver) {
    int memberId = receiver.getEndpoint();
    OutgoingSnapshot earlierTransfer = transfersByMemberId.get(memberId);
    if (earlierTransfer != null) {
      if (!earlierTransfer.isEnded() && earlierTransfer.getTerm() < raft.getTerm()) {
        // Its listener reports the end to this term's leader.
        return;
      }
      earlierTransfer.cancel();
    }
    if (raft.getAppliedIndex() == 0 || !receiver.isResponsive()) {
      raft.failSnapshotTransfer(memberId);
      return;
    }
    OutgoingSnapshot.Listener listener =
        new OutgoingSnapshot.Listener() {
          @Override
          public void handleCompletion(LogPosition position, long durationNanos) {
            // The period bounds the log for a follower that is too slow to ever catch up.
            catchUpsByMemberId.put(
                memberId,
                new CatchUp(
                    position.index(),
                    raft.getCommitIndex() - position.index(),
                    environment.getEventLoop().getMonotonicNanos(),
                    durationNanos + settings.progressTimeout().toNanos()));
            environment.countEvent("snapshots_sent");
            raft.finishSnapshotTransfer(memberId, position);
          }

          @Override
          public void handleFailure(String reason) {
            environment.countEvent("snapshots_failed");
            LOGGER.info("The snapshot of shard {} for {} failed: {}", shardId, receiver, reason);
            raft.failSnapshotTransfer(memberId);
          }
        };
    OutgoingSnapshot transfer =
        new OutgoingSnapshot(
            environment.getEventLoop(),
            settings,
            state,
            receiver,
            shardId,
            raft.getTerm(),
            ++lastTransferId,
            listener);
    transfersByMemberId.put(memberId, transfer);
    environment.getSnapshotScheduler().addTransfer(transfer);
  }

  void handleAck(Peer sender, PeerFrame.SnapshotAck ack) {
    OutgoingSnapshot transfer = transfersByMemberId.get(sender.getEndpoint());
    if (transfer != null) {
      transfer.handleAck(ack);
    }
  }

  /**
   * Returns the lowest index of a snapshot whose receiver still needs the entries after it, or
   * {@link Long#MAX_VALUE}. If the log dropped them, each transfer would be followed by another.
   *
   * @param minIndex snapshots below this index are ignored
   */
  long findRetainedIndex(long minIndex) {
    long index = Long.MAX_VALUE;
    for (OutgoingSnapshot transfer : transfersByMemberId.values()) {
      if (transfer.isStarted() && !transfer.isEnded() && transfer.getStartIndex() >= minIndex) {
        index = Math.min(index, transfer.getStartIndex());
      }
    }
    for (CatchUp catchUp : catchUpsByMemberId.values()) {
      if (catchUp.index >= minIndex) {
        index = Math.min(index, catchUp.index);
      }
    }
    return index;
  }

  void tick(long nowNanos) {
    if (!transfersByMemberId.isEmpty()) {
      transfersByMemberId.values().removeIf(OutgoingSnapshot::isEnded);
    }
    expireCatchUps(nowNanos);
  }

  /** Stops retaining entries for followers that have caught up, or whose lag has not decreased. */
  private void expireCatchUps(long nowNanos) {
    if (catchUpsByMemberId.isEmpty()) {
      return;
    }
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      CatchUp catchUp = catchUpsByMemberId.get(follower.memberId());
      long lagEntryCount = raft.getCommitIndex() - follower.matchIndex();
      if (lagEntryCount <= 0) {
        catchUpsByMemberId.remove(follower.memberId());
      } else if (catchUp != null
          && catchUp.isPeriodOver(nowNanos)
          && lagEntryCount < catchUp.lagEntryCount) {
        catchUpsByMemberId.put(
            follower.memberId(),
            new CatchUp(follower.matchIndex(), lagEntryCount, nowNanos, catchUp.periodNanos));
      }
    }
    catchUpsByMemberId.values().removeIf(catchUp -> catchUp.isPeriodOver(nowNanos));
  }

  /** A snapshot holds only committed entries, so an accepted one outlasts its sender's term. */
  void cancelOffers() {
    for (OutgoingSnapshot transfer : transfersByMemberId.values()) {
      if (!transfer.isAccepted()) {
        transfer.cancel();
      }
    }
  }

  void cancelTransfers() {
    catchUpsByMemberId.clear();
    transfersByMemberId.values().forEach(OutgoingSnapshot::cancel);
    transfersByMemberId.clear();
  }
}
