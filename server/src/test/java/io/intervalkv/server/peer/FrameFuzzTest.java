package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.testing.DecoderCheck;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Decodes the input as a request, a reply and a peer frame. */
public class FrameFuzzTest {
  private static final String CORPUS = "/fuzz/Frame.csv";

  public static void fuzzerTestOneInput(byte[] input) {
    DecoderCheck.verifyDecoder(input, RequestFrame::decode);
    DecoderCheck.verifyDecoder(input, ReplyFrame::decode);
    DecoderCheck.verifyDecoder(input, PeerFrame::decode);
  }

  @Test
  void hasACorpusInputForEachRequestAndReplyType() throws IOException {
    try (InputStream input = getClass().getResourceAsStream(CORPUS)) {
      assertThat(new String(input.readAllBytes(), StandardCharsets.UTF_8))
          .contains(listDescriptions("request", Request.class))
          .contains(listDescriptions("reply", Reply.class));
    }
  }

  private static List<String> listDescriptions(String prefix, Class<?> messageInterface) {
    return Stream.of(messageInterface.getDeclaredClasses())
        .filter(type -> type.isRecord() && messageInterface.isAssignableFrom(type))
        .map(type -> prefix + " " + type.getSimpleName() + ",")
        .toList();
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = CORPUS, maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    byte[] input = HexFormat.of().parseHex(hexInput);
    fuzzerTestOneInput(input);
    verifyRoundTrip(description, input, FormatRange.SUPPORTED.maxVersion());
  }

  /** Release 0.3.0 has written these frames. Never change that file. */
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/Frame-format-6.csv", maxCharsPerColumn = -1)
  void keepsTheEncodingsOfFormat6(String description, String hexInput) {
    verifyRoundTrip(description, HexFormat.of().parseHex(hexInput), 6);
  }

  /**
   * A malformed input passes the target, so this detects a corpus that a format change outdated.
   */
  private static void verifyRoundTrip(String description, byte[] input, int formatVersion) {
    BinaryReader reader = new BinaryReader(input, formatVersion);
    if (description.startsWith("request ")) {
      assertThat(RequestFrame.decode(reader).encodeToBytes(formatVersion)).isEqualTo(input);
    } else if (description.startsWith("reply ")) {
      assertThat(ReplyFrame.decode(reader).encodeToBytes(formatVersion)).isEqualTo(input);
    } else if (description.startsWith("peer ")) {
      assertThat(PeerFrame.decode(reader).encodeToBytes(formatVersion)).isEqualTo(input);
    }
  }
}
