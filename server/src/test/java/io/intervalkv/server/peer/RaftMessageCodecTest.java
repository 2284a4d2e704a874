package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.Credential;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftMessageCodecTest {
  @ParameterizedTest
  @CsvSource({
    "6,true,false,false,false",
    "6,false,true,false,false",
    "6,false,false,true,false",
    "7,true,false,false,false",
    "7,false,true,false,false",
    "7,false,false,true,false",
    "7,false,false,false,true"
  })
  void decodesEachFlagOfAHeartbeatResponse(
      int formatVersion,
      boolean isStateComplete,
      boolean canRetainEntries,
      boolean isVoteFloorRaised,
      boolean isApplyLagging) {
    RaftMessage message =
        new RaftMessage.HeartbeatResponse(
            5,
            new Credential.Admitted(7),
            300,
            isStateComplete,
            canRetainEntries,
            isVoteFloorRaised,
            isApplyLagging);
    Encodable frame = writer -> RaftMessageCodec.encodeMessage(message, writer);
    byte[] bytes = frame.encodeToBytes(formatVersion);

    assertThat(RaftMessageCodec.decodeMessage(new BinaryReader(bytes, formatVersion)))
        .isEqualTo(message);
  }

  @Test
  void decodesTheMessagesOfAnEntryFetch() {
    LogEntry entry = new LogEntry(300, 4, LogEntry.Type.COMMAND, new byte[] {1, 2});
    for (RaftMessage message :
        List.of(
            new RaftMessage.EntryRequest(5, 300),
            new RaftMessage.HistoryNotice(5L << 50, 4L << 30),
            new RaftMessage.EntryResponse(5, 300, 290, new LogPosition(310, 3), List.of()),
            new RaftMessage.EntryResponse(5, 300, 290, new LogPosition(280, 3), List.of(entry)))) {
      Encodable frame = writer -> RaftMessageCodec.encodeMessage(message, writer);

      assertThat(RaftMessageCodec.decodeMessage(new BinaryReader(frame.encodeToBytes())))
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }
}
