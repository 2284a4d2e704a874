package io.intervalkv.protocol.message;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.List;

/** The inverse of the {@code encode} methods of {@link Request}. */
final class RequestDecoder {
  private RequestDecoder() {}

  static Request decodeRequest(BinaryReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new Request.GetClusterMap();
      case 1 -> new Request.GetStatus();
      case 2, 28 ->
          new Request.Read(
              reader.readNonNegativeLong(),
              reader.readVarLong(),
              reader.readList(Key::decode, Limits.MAX_TRANSACTION_KEY_COUNT),
              reader.readNullable(IntentClaim::decode),
              reader.readVarInt(),
              TransactionTag.decode(reader),
              type == 28 ? reader.readList(BinaryReader::readVarInt) : List.of());
      case 3 -> decodePrepare(reader, reader.getFormatVersion() < FormatRange.VERSION_7);
      case 15 -> decodePrepare(reader, /* areParticipantsConfirmed= */ true);
      case 4 ->
          new Request.Decide(
              AttemptId.decode(reader),
              ParticipantState.decode(reader, Decision.class),
              reader.readBoolean());
      case 5 -> new Request.Resolve(AttemptId.decode(reader));
      case 6 -> new Request.GetOutcome(AttemptId.decode(reader));
      case 7 ->
          new Request.ReportResolved(
              reader.readVarInt(), reader.readNonNegativeLong(), reader.readNonNegativeLong());
      case 8 -> new Request.UpdateIntents(reader.readLong(), reader.readBoolean());
      case 9, 31 ->
          new Request.Scan(
              reader.readNonNegativeLong(),
              reader.readVarLong(),
              ScanRange.decode(reader),
              reader.readVarInt(),
              reader.readBoolean(),
              reader.readNullable(IntentClaim::decode),
              TransactionTag.decode(reader),
              type == 31 ? reader.readList(BinaryReader::readVarInt) : List.of());
      case 10 ->
          new Request.Enumerate(
              reader.readNonNegativeLong(),
              Key.decode(reader),
              reader.readBoolean(),
              reader.readVarInt(),
              reader.readBoolean());
      case 11 ->
          new Request.Pin(
              reader.readLong(),
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              reader.readLong());
      case 12 -> new Request.GetChecksum();
      case 13 -> new Request.UpdateRestore(RestoreRecord.decode(reader));
      case 14 -> new Request.GetVote(AttemptId.decode(reader));
      case 17 ->
          new Request.Reserve(
              AttemptId.decode(reader), reader.readNonNegativeLong(), reader.readVarInt());
      case 20 -> new Request.ListUndecided(reader.readVarLong());
      case 29 -> new Request.GetFreshVersion();
      case 30 -> new Request.GetClusterVersion();
      case 25 -> new Request.ReportLowDiskSpace(reader.readVarInt(), reader.readBoolean());
      case 32 -> new Request.ListNodes();
      case 33 ->
          new Request.SetNodeState(
              reader.readVarInt(), reader.readEnum(NodeState.values()), reader.readLong());
      case 34 -> new Request.AddNode(NodeInfo.decode(reader), reader.readLong());
      case 35 -> new Request.ReportNodeHealth(reader.readVarInt(), reader.readBoolean());
      case 36 ->
          new Request.ReportMove(reader.readVarInt(), reader.readVarLong(), reader.readBoolean());
      case 37 -> new Request.RaiseLoopCount(reader.readVarInt(), reader.readVarInt());
      case 38 ->
          new Request.ReportNode(
              reader.readVarInt(),
              reader.readBoolean(),
              reader.readVarLong(),
              reader.readList(
                  element ->
                      new Request.ReportNode.ShardSize(
                          element.readVarInt(), element.readVarLong())),
              reader.readList(BinaryReader::readVarInt));
      case 40 -> new Request.ConfirmDisk(reader.readBoolean());
      case 45 ->
          new Request.UpdateTicket(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readLong(),
              PromiseStatus.decode(reader),
              reader.readLong());
      case 47 ->
          new Request.ReportVoters(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readList(BinaryReader::readVarInt),
              reader.readList(NodeInfo::decode));
      case 50 ->
          new Request.ReportRelease(
              reader.readVarInt(), Release.decode(reader), reader.readVarLong());
      case 51 -> new Request.FinalizeUpgrade(reader.readVarInt(), reader.readLong());
      case 60 ->
          new Request.UpdateFeed(
              reader.readString(), reader.readNonNegativeLong(), reader.readLong());
      case 61 -> new Request.OpenFeed(reader.readString(), reader.readNonNegativeLong());
      case 63 -> new Request.ListFeeds();
      case 62 ->
          new Request.ReadFeed(
              reader.readString(),
              reader.readNonNegativeLong(),
              reader.readNonNegativeLong(),
              FeedChecksums.readChecksum(reader),
              reader.readVarInt(),
              reader.getFormatVersion() < FormatRange.VERSION_7 || reader.readBoolean());
      case 80 ->
          new Request.SetGrant(
              reader.readString(),
              reader.readString(),
              reader.readEnum(AccessLevel.values()),
              reader.readLong());
      case 81 ->
          new Request.SetRevocation(reader.readString(), reader.readBoolean(), reader.readLong());
      case 82 -> new Request.DeclareCaller(reader.readString());
      default -> throw new MalformedDataException("unknown request type " + type);
    };
  }

  private static Request.Prepare decodePrepare(
      BinaryReader reader, boolean areParticipantsConfirmed) {
    AttemptId id = AttemptId.decode(reader);
    int decisionFunctionVersion = reader.readVarInt();
    return new Request.Prepare(
        id,
        decisionFunctionVersion,
        reader.readIntArray(),
        reader.readNonNegativeLong(),
        reader.readNonNegativeLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readList(KeyAccess::decode, Limits.MAX_TRANSACTION_KEY_COUNT),
        reader.readList(ScanAccess::decode, Limits.MAX_TRANSACTION_KEY_COUNT),
        reader.readLong(),
        TransactionTag.decode(reader),
        DeferredReads.decode(reader, decisionFunctionVersion),
        areParticipantsConfirmed);
  }
}
