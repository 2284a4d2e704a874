package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as a query for the cluster time, or its reply. */
public class TimeFrameFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, TimeFrameFuzzTest::decodeInput);
  }

  private static Encodable decodeInput(BinaryReader reader) {
    return TimeFrame.decode(reader);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/TimeFrame.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    if (description.startsWith("valid")) {
      assertThat(decodeInput(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    }
  }
}
