package io.intervalkv.server.shard.replicated;

import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Decodes the input as a command of a shard's log, and as its stored header, and finds its fields.
 */
public class ShardCommandFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, ShardCommand::decode);
    DecoderCheck.verifyDecoder(input, ShardHeader::decode);
    var _ = ShardPayloadLayoutTest.listFields(input);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/ShardCommand.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    fuzzerTestOneInput(HexFormat.of().parseHex(hexInput));
  }
}
