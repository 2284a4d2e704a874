package io.intervalkv.server.formation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.InitReply;
import io.intervalkv.protocol.message.InitRequest;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as each frame of cluster formation, and as a node's record. */
public class FormationFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, FormationPoll::decode);
    DecoderCheck.verifyDecoder(input, FormationReport::decode);
    DecoderCheck.verifyDecoder(input, InitRequest::decode);
    DecoderCheck.verifyDecoder(input, InitReply::decode);
    DecoderCheck.verifyDecoder(input, NodeRecord::decode);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/Formation.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    // A malformed input passes the target, so this detects a corpus that a format change outdated.
    if (description.startsWith("report ")) {
      assertThat(FormationReport.decode(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    }
  }
}
