package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as a request, a reply and a peer frame. */
public class FrameFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, RequestFrame::decode);
    DecoderCheck.verifyDecoder(input, ReplyFrame::decode);
    DecoderCheck.verifyDecoder(input, PeerFrame::decode);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/Frame.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    // A malformed input passes the target, so these detect a corpus that a format change outdated.
    if (description.startsWith("request ")) {
      assertThat(RequestFrame.decode(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    } else if (description.startsWith("reply ")) {
      assertThat(ReplyFrame.decode(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    } else if (description.startsWith("peer ")) {
      assertThat(PeerFrame.decode(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    }
  }
}
