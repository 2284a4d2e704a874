package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.Credential;
import io.intervalkv.raft.RaftMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftMessageCodecTest {
  @ParameterizedTest
  @CsvSource({"true,false,false", "false,true,false", "false,false,true"})
  void decodesEachFlagOfAHeartbeatResponse(
      boolean isStateComplete, boolean canRetainEntries, boolean isVoteFloorRaised) {
    RaftMessage message =
        new RaftMessage.HeartbeatResponse(
            5,
            new Credential.Admitted(7),
            300,
            isStateComplete,
            canRetainEntries,
            isVoteFloorRaised);
    Encodable frame = writer -> RaftMessageCodec.encodeMessage(message, writer);

    assertThat(RaftMessageCodec.decodeMessage(new BinaryReader(frame.encodeToBytes())))
        .isEqualTo(message);
  }
}
