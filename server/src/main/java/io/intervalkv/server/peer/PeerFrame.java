package io.intervalkv.server.peer;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.protocol.message.PromiseStatus;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.statemachine.LeaderState;
import io.intervalkv.storage.state.RepairQuery;
import io.intervalkv.storage.wal.DurablePosition;
import java.util.List;

/** A frame on a replication or control connection. */
public sealed interface PeerFrame extends Encodable {
  /** A frame for the receiver's replica of one shard. */
  sealed interface ShardFrame extends PeerFrame {
    int shardId();
  }

  /**
   * The evidence for the {@link RollbackDetector}.
   *
   * @param receiveCount counts the receiver's pings that the sender has handled
   * @param witnessedIncarnation that of the latest of those pings, or 0
   * @param witnessedCount the highest {@code receiveCount} of that incarnation
   */
  record PingCounts(long receiveCount, long witnessedIncarnation, long witnessedCount)
      implements Encodable {
    static PingCounts decode(BinaryReader reader) {
      return new PingCounts(reader.readLong(), reader.readLong(), reader.readLong());
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(receiveCount);
      writer.writeLong(witnessedIncarnation);
      writer.writeLong(witnessedCount);
    }
  }

  /**
   * Sent to each peer in every tick, in the same socket write as the heartbeats.
   *
   * @param incarnation random; changes when the sender restarts
   * @param sentNanos the sender's monotonic clock
   * @param echoNanos the {@code sentNanos} of the receiver's latest ping, plus the time since it
   *     arrived; 0 if there was none. The receiver's clock minus this is one round trip.
   * @param replicationEchoNanos the {@code sentNanos} of the receiver's latest ping on the
   *     replication connection
   * @param peakDelayNanos the sender's {@link LoopHealth#getPeakDelayNanos}
   * @param activityNumber see {@link TickTimer}
   * @param isSenderImpaired whether the receiver's pings have stopped arriving at the sender, or
   *     the sender's replication connections are throttled
   * @param voteBudgetBytes the undecided votes that the sender can hold for the receiver's leaders
   */
  record Ping(
      long incarnation,
      long sentNanos,
      long echoNanos,
      long replicationEchoNanos,
      long wallClockMicros,
      long peakDelayNanos,
      long activityNumber,
      boolean isSenderImpaired,
      NodeHealth nodeHealth,
      PingCounts counts,
      long voteBudgetBytes)
      implements PeerFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(0);
      writer.writeLong(incarnation);
      writer.writeLong(sentNanos);
      writer.writeLong(echoNanos);
      writer.writeLong(replicationEchoNanos);
      writer.writeLong(wallClockMicros);
      writer.writeVarLong(peakDelayNanos);
      writer.writeVarLong(activityNumber);
      writer.writeBoolean(isSenderImpaired);
      nodeHealth.encode(writer);
      counts.encode(writer);
      writer.writeVarLong(voteBudgetBytes);
    }
  }

  /** Sent in every tick while the sender's {@link PortProbe} of the receiver has failed. */
  record PortProbeFailure() implements PeerFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(19);
    }
  }

  /** Sent in every tick while no responsive replica of a shard can connect to the sender. */
  record BlockedPortConfirmation() implements PeerFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(20);
    }
  }

  /** Sent in every tick while the sender's log does not finish a write, from format 7 on. */
  record LogStall() implements PeerFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(21);
    }
  }

  /**
   * Sent in every tick, from format 7 on, while the sender's replica can neither apply entries nor
   * install a snapshot. It drops all appends once its backlog is full.
   */
  record ReplicaStall(int shardId) implements PeerFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(22);
      writer.writeVarLong(shardId);
    }
  }

  /**
   * Sent by a leader in every tick, from format 7 on, while the receiver lacks space and a quorum
   * with space commits without it.
   *
   * @param replicaBytes the size of the sender's replica
   */
  record AppendWaiver(int shardId, long replicaBytes) implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(23);
      writer.writeVarLong(shardId);
      writer.writeVarLong(replicaBytes);
    }
  }

  /**
   * Carries a Raft message.
   *
   * @param senderPosition covers the votes and entries that {@code message} reports as durable
   * @param earliestMicros the sender's lower bound of the cluster time if {@code message}
   *     acknowledges entries, or 0
   * @param undisputedMicros the part of {@code earliestMicros} that no jump of another node's clock
   *     can have caused, or 0 if the sender cannot tell
   */
  record RaftFrame(
      int shardId,
      DurablePosition senderPosition,
      long earliestMicros,
      long undisputedMicros,
      RaftMessage message)
      implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(1);
      writer.writeVarLong(shardId);
      senderPosition.encode(writer);
      writer.writeVarLong(earliestMicros);
      if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
        writer.writeVarLong(earliestMicros - undisputedMicros);
      }
      RaftMessageCodec.encodeMessage(message, writer);
    }

    private static RaftFrame decode(BinaryReader reader) {
      int shardId = reader.readVarInt();
      DurablePosition position = DurablePosition.decode(reader);
      long earliestMicros = reader.readVarLong();
      long undisputedMicros =
          earliestMicros
              - (reader.getFormatVersion() >= FormatRange.VERSION_7 ? reader.readVarLong() : 0);
      return new RaftFrame(
          shardId,
          position,
          earliestMicros,
          undisputedMicros,
          RaftMessageCodec.decodeMessage(reader));
    }
  }

  /**
   * Asks a complete replica for a snapshot, or for the differences in one range. It replaces the
   * sender's previous query, and is answered with {@link RepairData}.
   */
  record RepairRequest(int shardId, long queryId, RepairQuery query) implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writeRepairHeader(3, shardId, queryId, writer);
      writer.writeBytes(query.data());
      writer.writeVarLong(query.minIndex());
    }
  }

  /**
   * One chunk of the answer to a {@link RepairRequest}. Chunk numbers start at 0.
   *
   * @param position that of the sender's state in the whole answer
   * @param replicaBytes the estimated size of the sender's replica
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RepairData(
      int shardId,
      long queryId,
      int chunkNumber,
      AppliedPosition position,
      long replicaBytes,
      byte[] data,
      boolean isLast)
      implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writeRepairHeader(4, shardId, queryId, writer);
      writer.writeVarLong(chunkNumber);
      writer.writeVarLong(position.position().index());
      writer.writeVarLong(position.position().term());
      writer.writeBytes(position.membership().encodeToBytes());
      writer.writeVarLong(replicaBytes);
      writer.writeBytes(data);
      writer.writeBoolean(isLast);
    }
  }

  /** Advances the window of an answer, and may ask for a {@link RepairStatus}. */
  record RepairCredit(int shardId, long queryId, int writtenChunkCount, boolean isStatusRequested)
      implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writeRepairHeader(5, shardId, queryId, writer);
      writer.writeVarLong(writtenChunkCount);
      writer.writeBoolean(isStatusRequested);
    }
  }

  /** Follows the chunks that it counts. Unless {@code isAnswering}, no further chunk follows. */
  record RepairStatus(int shardId, long queryId, boolean isAnswering, int sentChunkCount)
      implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writeRepairHeader(9, shardId, queryId, writer);
      writer.writeBoolean(isAnswering);
      writer.writeVarLong(sentChunkCount);
    }
  }

  /**
   * Announces a transfer of leadership to its target, in each tick until the transfer starts.
   *
   * @param minAppliedIndex the target must have applied this index to answer {@link TransferAck}
   * @param keys those that requests have used since the previous notice
   */
  record TransferNotice(int shardId, long minAppliedIndex, List<Key> keys) implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(6);
      writer.writeVarLong(shardId);
      writer.writeVarLong(minAppliedIndex);
      writer.writeList(keys);
    }
  }

  /**
   * Reports that the sender could lead now.
   *
   * @param isReady whether its cache is warm; during a drain or rebuild whose source does not lead,
   *     whether it reaches the target
   */
  record TransferAck(int shardId, boolean isReady) implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(7);
      writer.writeVarLong(shardId);
      writer.writeBoolean(isReady);
    }
  }

  /**
   * Carries the memory of a leader that has stopped serving, with its log ending at {@code
   * lastPosition}. It is valid only for the direct successor of that position.
   */
  record Handover(int shardId, LogPosition lastPosition, LeaderState state) implements ShardFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(8);
      writer.writeVarLong(shardId);
      writer.writeVarLong(lastPosition.index());
      writer.writeVarLong(lastPosition.term());
      state.encode(writer);
    }
  }

  /** A frame of the check for old disks. It travels on the control connection. */
  sealed interface DiskFrame extends PeerFrame {}

  /** Makes witnesses of the peers that exchange no Raft messages with the sender. */
  record DiskPosition(DurablePosition senderPosition) implements DiskFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(16);
      senderPosition.encode(writer);
    }
  }

  /** Asks for a {@link DiskReport} after a restart, or while a shard has no leader. */
  record DiskQuery(long queryId) implements DiskFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(17);
      writer.writeLong(queryId);
    }
  }

  /**
   * Answers a {@link DiskQuery}.
   *
   * @param queryId 0 in the report to a process whose connection is not accepted
   * @param witnessedPosition the highest position of the receiver that the sender remembers
   * @param replicas the sender's replicas of the shards that the receiver is a member of
   */
  record DiskReport(long queryId, DurablePosition witnessedPosition, List<ReplicaReport> replicas)
      implements DiskFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(18);
      writer.writeLong(queryId);

      witnessedPosition.encode(writer);
      writer.writeList(replicas);
    }
  }

  /** A frame about a {@link Promise} in one shard. */
  sealed interface PromiseFrame extends DiskFrame {
    int shardId();
  }

  /**
   * Asks the witness to hold or to release a promise, and is answered with {@link PromiseReply}.
   *
   * @param minArbiterNanos a time that the monotonic clock of the promise's arbiter has reached
   */
  record PromiseUpdate(int shardId, Promise promise, boolean isRelease, long minArbiterNanos)
      implements PromiseFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(32);
      writer.writeVarLong(shardId);
      promise.encode(writer);
      writer.writeBoolean(isRelease);
      writer.writeLong(minArbiterNanos);
    }
  }

  /** Asks the witness to fence the sender's earlier process. Only a success is answered. */
  record FenceRequest(int shardId) implements PromiseFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(33);
      writer.writeVarLong(shardId);
    }
  }

  /** Reports the status at the witness of the {@link Promise} with these two numbers. */
  record PromiseReply(int shardId, long incarnation, long sequenceNumber, PromiseStatus status)
      implements PromiseFrame {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeByte(34);
      writer.writeVarLong(shardId);
      writer.writeLong(incarnation);
      writer.writeVarLong(sequenceNumber);
      writer.writeEnum(status);
    }
  }

  private static void writeRepairHeader(int type, int shardId, long queryId, BinaryWriter writer) {
    writer.writeByte(type);
    writer.writeVarLong(shardId);
    writer.writeLong(queryId);
  }

  static PeerFrame decode(BinaryReader reader) {
    int type = reader.readByte();
    PeerFrame frame =
        switch (type) {
          case 0 ->
              new Ping(
                  reader.readLong(),
                  reader.readLong(),
                  reader.readLong(),
                  reader.readLong(),
                  reader.readLong(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readBoolean(),
                  NodeHealth.decode(reader),
                  PingCounts.decode(reader),
                  reader.readVarLong());
          case 1 -> RaftFrame.decode(reader);
          case 3 ->
              new RepairRequest(
                  reader.readVarInt(),
                  reader.readLong(),
                  new RepairQuery(reader.readBytes(), reader.readVarLong()));
          case 4 ->
              new RepairData(
                  reader.readVarInt(),
                  reader.readLong(),
                  reader.readVarInt(),
                  decodePosition(reader),
                  reader.readVarLong(),
                  reader.readBytes(),
                  reader.readBoolean());
          case 5 ->
              new RepairCredit(
                  reader.readVarInt(),
                  reader.readLong(),
                  reader.readVarInt(),
                  reader.readBoolean());
          case 6 ->
              new TransferNotice(
                  reader.readVarInt(), reader.readVarLong(), reader.readList(Key::decode));
          case 7 -> new TransferAck(reader.readVarInt(), reader.readBoolean());
          case 8 ->
              new Handover(
                  reader.readVarInt(),
                  new LogPosition(reader.readVarLong(), reader.readVarLong()),
                  LeaderState.decode(reader));
          case 9 ->
              new RepairStatus(
                  reader.readVarInt(),
                  reader.readLong(),
                  reader.readBoolean(),
                  reader.readVarInt());
          case 16 -> new DiskPosition(DurablePosition.decode(reader));
          case 17 -> new DiskQuery(reader.readLong());
          case 18 ->
              new DiskReport(
                  reader.readLong(),
                  DurablePosition.decode(reader),
                  reader.readList(ReplicaReport::decode));
          case 19 -> new PortProbeFailure();
          case 20 -> new BlockedPortConfirmation();
          case 21 -> new LogStall();
          case 22 -> new ReplicaStall(reader.readVarInt());
          case 23 -> new AppendWaiver(reader.readVarInt(), reader.readVarLong());
          case 32 ->
              new PromiseUpdate(
                  reader.readVarInt(),
                  Promise.decode(reader),
                  reader.readBoolean(),
                  reader.readLong());
          case 33 -> new FenceRequest(reader.readVarInt());
          case 34 ->
              new PromiseReply(
                  reader.readVarInt(),
                  reader.readLong(),
                  reader.readVarLong(),
                  PromiseStatus.decode(reader));
          default -> throw new MalformedDataException("unknown peer frame type " + type);
        };
    reader.requireEnd();
    return frame;
  }

  private static AppliedPosition decodePosition(BinaryReader reader) {
    LogPosition position = new LogPosition(reader.readVarLong(), reader.readVarLong());
    return new AppliedPosition(position, RaftMessageCodec.decodeMembership(reader));
  }
}
