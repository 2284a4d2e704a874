package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the periodic frames of one tick to a peer in one packet: the ping, the heartbeats, and the
 * responses to the peer's heartbeats. While small entries flow in both directions, they share the
 * next packet of the replication connection. Otherwise they use the control connection.
 */
final class HeartbeatBatch {
  /** Above this estimate of the socket's backlog, heartbeats would queue behind entries. */
  private static final long MAX_BACKLOG_BYTES = 256 << 10;

  /** The estimate assumes a link of 25 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 40;

  private final EventLoop loop;
  private final PeerChannel control;
  private final PeerChannel replication;
  private final Supplier<PeerFrame.Ping> pingFactory;
  private final ReplicationProbe probe;
  private final long tickNanos;
  private final List<PeerFrame> frames = new ArrayList<>();

  /** Set while the batch waits for a replication frame. */
  private EventLoop.@Nullable Timer deadlineTimer;

  private long backlogBytes;
  private boolean hasSentData;

  HeartbeatBatch(
      EventLoop loop,
      PeerChannel control,
      PeerChannel replication,
      Supplier<PeerFrame.Ping> pingFactory,
      ReplicationProbe probe,
      long tickNanos) {
    this.loop = loop;
    this.control = control;
    this.replication = replication;
    this.pingFactory = pingFactory;
    this.probe = probe;
    this.tickNanos = tickNanos;
  }

  /**
   * Starts the batch of a tick.
   *
   * @param mayUseReplication whether the replication connection has just delivered a frame
   */
  void startBatch(boolean mayUseReplication) {
    backlogBytes =
        Math.clamp(backlogBytes - tickNanos / TRANSFER_NANOS_PER_BYTE, 0, 64 * MAX_BACKLOG_BYTES);
    if (mayUseReplication && hasSentData && deadlineTimer == null && !hasBacklog()) {
      deadlineTimer = loop.schedule(tickNanos / 2, () -> sendBatch(control));
    } else {
      sendBatch(control);
    }
    hasSentData = false;
  }

  /** Adds a frame of the present tick. */
  void addTickFrame(PeerFrame frame) {
    if (deadlineTimer != null) {
      frames.add(frame);
    } else if (control.isEstablished()) {
      control.sendFrame(frame);
    }
  }

  /** Adds a frame that may wait for the next tick. */
  void addResponse(PeerFrame frame) {
    frames.add(frame);
  }

  /** Sends {@code frame} on the replication connection, after the batch if that is waiting. */
  void sendData(PeerFrame.ShardFrame frame) {
    if (deadlineTimer != null) {
      sendBatch(replication);
    } else if (!hasSentData && !probe.isInFlight()) {
      sendPing(replication);
    }
    hasSentData = true;
    long sizeBytes = countBulkBytes(frame);
    backlogBytes += sizeBytes;
    probe.recordFrame(sizeBytes);
    replication.sendFrame(frame);
  }

  void sendPing(PeerChannel channel) {
    PeerFrame.Ping ping = pingFactory.get();
    if (channel == replication && replication.isEstablished()) {
      probe.recordPing(ping.sentNanos(), backlogBytes);
    }
    channel.sendFrame(ping);
  }

  private boolean hasBacklog() {
    return Math.max(backlogBytes, replication.getQueuedBytes()) > MAX_BACKLOG_BYTES;
  }

  private void sendBatch(PeerChannel channel) {
    if (deadlineTimer != null) {
      deadlineTimer.cancel();
      deadlineTimer = null;
    }
    sendPing(channel);
    if (channel.isEstablished()) {
      frames.forEach(channel::sendFrame);
    }
    frames.clear();
  }

  private static long countBulkBytes(PeerFrame.ShardFrame frame) {
    if (frame instanceof PeerFrame.RepairData chunk) {
      return chunk.data().length;
    }
    if (frame instanceof PeerFrame.RepairRequest repair) {
      return repair.query().data().length;
    }
    long sizeBytes = 0;
    if (frame instanceof PeerFrame.RaftFrame raftFrame
        && raftFrame.message() instanceof RaftMessage.AppendRequest request) {
      for (LogEntry entry : request.entries()) {
        sizeBytes += entry.payload().length;
      }
    }
    return sizeBytes;
  }
}
