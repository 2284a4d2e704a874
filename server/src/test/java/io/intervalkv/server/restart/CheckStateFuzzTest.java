package io.intervalkv.server.restart;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as the stored state of a restart check. */
public class CheckStateFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, CheckStateFuzzTest::decodeInput);
  }

  private static Encodable decodeInput(BinaryReader reader) {
    byte[] encoding =
        CheckState.decode(reader.readRawBytes(reader.getRemainingBytes())).encodeToBytes();
    return writer -> writer.writeRawBytes(encoding, 0, encoding.length);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/CheckState.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    if (description.startsWith("valid")) {
      assertThat(decodeInput(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    }
  }
}
