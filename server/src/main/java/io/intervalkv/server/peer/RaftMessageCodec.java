package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.raft.Credential;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** The wire format of {@link RaftMessage}: a type byte, the term, then the other fields. */
final class RaftMessageCodec {
  private static final LogEntry.Type[] ENTRY_TYPES = LogEntry.Type.values();

  private RaftMessageCodec() {}

  static void encodeMessage(RaftMessage message, BinaryWriter writer) {
    switch (message) {
      case AppendRequest request -> {
        writeHeader(0, message, writer);
        writer.writeVarLong(request.epoch());
        writer.writeVarLong(request.previousIndex());
        writer.writeVarLong(request.previousTerm());
        writer.writeVarLong(request.commitIndex());
        encodeEntries(request.entries(), writer);
      }
      case AppendResponse response -> {
        writeHeader(1, message, writer);
        encodeCredential(response.credential(), writer);
        writer.writeVarLong(response.matchIndex());
      }
      case AppendRejection rejection -> {
        writeHeader(2, message, writer);
        encodeCredential(rejection.credential(), writer);
        writer.writeVarLong(rejection.epoch());
        writer.writeVarLong(rejection.rejectedIndex());
        writer.writeVarLong(rejection.hintIndex());
        writer.writeVarLong(rejection.hintTerm());
        writer.writeVarLong(rejection.commitIndex());
      }
      case Heartbeat heartbeat -> {
        writeHeader(3, message, writer);
        writer.writeVarLong(heartbeat.commitIndex());
        writer.writeVarLong(heartbeat.securedIndex());
        writer.writeVarLong(heartbeat.retainedIndex());
        writer.writeBoolean(heartbeat.isVoteFloorRequired());
      }
      case HeartbeatResponse response -> {
        writeHeader(4, message, writer);
        encodeCredential(response.credential(), writer);
        writer.writeVarLong(response.matchIndex());
        writer.writeBoolean(response.isStateComplete());
        writer.writeBoolean(response.canRetainEntries());
        writer.writeBoolean(response.isVoteFloorRaised());
        if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
          writer.writeBoolean(response.isApplyLagging());
        }
      }
      case VoteRequest request -> {
        writeHeader(5, message, writer);
        writer.writeLong(request.candidateToken());
        writer.writeVarLong(request.generation());
        writer.writeVarLong(request.lastIndex());
        writer.writeVarLong(request.lastTerm());
        writer.writeBoolean(request.isPreVote());
      }
      case VoteResponse response -> {
        writeHeader(6, message, writer);
        encodeCredential(response.credential(), writer);
        writer.writeLong(response.candidateToken());
        writer.writeBoolean(response.isPreVote());
        writer.writeBoolean(response.isGranted());
      }
      case RaftMessage.SnapshotOffer offer -> {
        writeHeader(9, message, writer);
        writer.writeVarLong(offer.missingIndex());
      }
      case TimeoutNow _ -> writeHeader(7, message, writer);
      case RaftMessage.AdvanceVote vote -> {
        writeHeader(8, message, writer);
        encodeCredential(vote.credential(), writer);
        writer.writeLong(vote.candidateToken());
        writer.writeVarLong(vote.lastPosition().index());
        writer.writeVarLong(vote.lastPosition().term());
      }
      case RaftMessage.HistoryNotice notice -> {
        writeHeader(12, message, writer);
        writer.writeVarLong(notice.committedHistoryNumber());
      }
      case RaftMessage.EntryRequest request -> {
        writeHeader(10, message, writer);
        writer.writeVarLong(request.firstIndex());
      }
      case RaftMessage.EntryResponse response -> {
        writeHeader(11, message, writer);
        writer.writeVarLong(response.firstIndex());
        writer.writeVarLong(response.securedIndex());
        writer.writeVarLong(response.basePosition().index());
        writer.writeVarLong(response.basePosition().term());
        encodeEntries(response.entries(), writer);
      }
    }
  }

  /** Omits the indexes, which follow from another field. */
  private static void encodeEntries(List<LogEntry> entries, BinaryWriter writer) {
    for (LogEntry entry : entries) {
      writer.writeVarLong(entry.term());
      writer.writeEnum(entry.type());
      writer.writeBytes(entry.payload());
    }
  }

  private static void writeHeader(int type, RaftMessage message, BinaryWriter writer) {
    writer.writeByte(type);
    writer.writeVarLong(message.term());
  }

  /** Decodes a message that extends to the end of {@code reader}. */
  static RaftMessage decodeMessage(BinaryReader reader) {
    int type = reader.readByte();
    long term = reader.readVarLong();
    return switch (type) {
      case 0 -> decodeAppendRequest(term, reader);
      case 1 -> new AppendResponse(term, decodeCredential(reader), reader.readVarLong());
      case 2 ->
          new AppendRejection(
              term,
              decodeCredential(reader),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong());
      case 3 ->
          new Heartbeat(
              term,
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean());
      case 4 ->
          new HeartbeatResponse(
              term,
              decodeCredential(reader),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.getFormatVersion() >= FormatRange.VERSION_7 && reader.readBoolean());
      case 5 ->
          new VoteRequest(
              term,
              reader.readLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean());
      case 6 ->
          new VoteResponse(
              term,
              decodeCredential(reader),
              reader.readLong(),
              reader.readBoolean(),
              reader.readBoolean());
      case 7 -> new TimeoutNow(term);
      case 8 ->
          new RaftMessage.AdvanceVote(
              term,
              decodeCredential(reader),
              reader.readLong(),
              new LogPosition(reader.readVarLong(), reader.readVarLong()));
      case 9 -> new RaftMessage.SnapshotOffer(term, reader.readVarLong());
      case 10 -> new RaftMessage.EntryRequest(term, reader.readVarLong());
      case 11 -> {
        long firstIndex = reader.readVarLong();
        long securedIndex = reader.readVarLong();
        LogPosition base = new LogPosition(reader.readVarLong(), reader.readVarLong());
        yield new RaftMessage.EntryResponse(
            term, firstIndex, securedIndex, base, decodeEntries(firstIndex, reader));
      }
      case 12 -> new RaftMessage.HistoryNotice(term, reader.readVarLong());
      default -> throw new MalformedDataException("unknown Raft message type " + type);
    };
  }

  private static void encodeCredential(Credential credential, BinaryWriter writer) {
    writer.writeBoolean(credential instanceof Credential.Admitted);
    writer.writeVarLong(credential.witnessId());
    switch (credential) {
      case Credential.Admitted admitted -> {
        writer.writeLong(admitted.incarnation());
        writeIncarnations(admitted.fencedIncarnations(), writer);
      }
      case Credential.Recovering recovering -> {
        writeIncarnations(recovering.predecessors(), writer);
        writer.writeLong(recovering.token());
        writer.writeLong(recovering.diskId());
        writer.writeBoolean(recovering.mayBeCurrent());
      }
    }
  }

  private static void writeIncarnations(List<Long> incarnations, BinaryWriter writer) {
    writer.writeVarLong(incarnations.size());
    for (int index = 0; index < incarnations.size(); index++) {
      writer.writeLong(incarnations.get(index));
    }
  }

  private static Credential decodeCredential(BinaryReader reader) {
    boolean isAdmitted = reader.readBoolean();
    int witnessId = reader.readVarInt();
    if (isAdmitted) {
      return new Credential.Admitted(
          reader.readLong(), witnessId, reader.readList(BinaryReader::readLong));
    }
    List<Long> predecessors = reader.readList(BinaryReader::readLong);
    return new Credential.Recovering(
        reader.readLong(), reader.readLong(), reader.readBoolean(), predecessors, witnessId);
  }

  static Membership decodeMembership(BinaryReader reader) {
    try {
      return Membership.decode(reader.readBytes());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid membership", exception);
    }
  }

  private static AppendRequest decodeAppendRequest(long term, BinaryReader reader) {
    long epoch = reader.readVarLong();
    long previousIndex = reader.readVarLong();
    long previousTerm = reader.readVarLong();
    long commitIndex = reader.readVarLong();
    List<LogEntry> entries = decodeEntries(previousIndex + 1, reader);
    return new AppendRequest(term, epoch, previousIndex, previousTerm, commitIndex, entries);
  }

  private static List<LogEntry> decodeEntries(long firstIndex, BinaryReader reader) {
    List<LogEntry> entries = new ArrayList<>(4);
    for (long index = firstIndex; reader.hasRemaining(); index++) {
      entries.add(
          new LogEntry(
              index, reader.readVarLong(), reader.readEnum(ENTRY_TYPES), reader.readBytes()));
    }
    return entries;
  }
}
