package io.intervalkv.server.restart;

import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.PeerMonitor;
import io.intervalkv.server.time.ClusterClock;
import io.intervalkv.storage.wal.DurablePosition;
import io.intervalkv.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the Raft messages of one loop, each with the durable position of its log, and keeps the
 * {@link Witness} of each peer. The {@link RestartCheck} decides when positions may be sent.
 */
public final class RaftTransport {
  private final WriteAheadLog log;
  private final PeerMonitor peerMonitor;
  private final ClusterClock clock;
  private final DurablePosition startPosition;
  private final List<Witness> witnesses = new ArrayList<>();
  private boolean isPositionPublic;

  RaftTransport(WriteAheadLog log, PeerMonitor peerMonitor, ClusterClock clock) {
    this.clock = clock;
    this.log = log;
    this.peerMonitor = peerMonitor;
    this.startPosition = log.getDurablePosition();
  }

  /** Sends {@code message} with the durable position, or drops it if that must not be sent yet. */
  public void sendMessage(int memberId, int shardId, RaftMessage message) {
    Witness witness = getWitness(memberId);
    if (witness.canSendPositions) {
      witness.lastSentPosition = getPublicPosition();
      long earliestMicros =
          message instanceof RaftMessage.AppendResponse ? clock.getEarliestMicros() : 0;
      long undisputedMicros =
          earliestMicros > 0 ? clock.computeUndisputedMicros(earliestMicros) : 0;
      witness.peer.sendFrame(
          new PeerFrame.RaftFrame(
              shardId, witness.lastSentPosition, earliestMicros, undisputedMicros, message));
    }
  }

  /** Sends the position to a witness that has not received it with a message. */
  void sendPosition(Witness witness) {
    DurablePosition position = getPublicPosition();
    if (witness.canSendPositions
        && witness.peer.isResponsive()
        && !position.equals(witness.lastSentPosition)) {
      witness.lastSentPosition = position;
      witness.peer.sendFrame(new PeerFrame.DiskPosition(position));
    }
  }

  /**
   * Follows the admission of all replicas. Until then peers get no position, so that this disk
   * cannot make another one of the same node look old.
   */
  void publishPosition() {
    isPositionPublic = true;
  }

  private DurablePosition getPublicPosition() {
    return isPositionPublic ? log.getDurablePosition() : DurablePosition.START;
  }

  List<Witness> getWitnesses() {
    return witnesses;
  }

  /** A linear search avoids boxing on each message. */
  Witness getWitness(int peerEndpoint) {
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
