package io.intervalkv.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as a command or the stored header of the metadata shard. */
public class MetadataCommandFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, MetadataCommandFuzzTest::decodeInput);
  }

  private static Encodable decodeInput(BinaryReader reader) {
    return MetadataStateMachine.Content.decode(reader.readRawBytes(reader.getRemainingBytes()));
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/MetadataCommand.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    if (description.startsWith("valid")) {
      assertThat(decodeInput(new BinaryReader(input)).encodeToBytes()).isEqualTo(input);
    } else if (description.endsWith("of an earlier release")) {
      assertThat(MetadataStateMachine.Content.decode(input).map().getDataShards()).hasSize(2);
    }
  }
}
