package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.diagnostics.Trace;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Decodes the input as a handshake, as a trace, and as a stream of frames that arrives in pieces.
 */
public class WireFormatFuzzTest {
  public static void fuzzerTestOneInput(byte[] input) {
    verifyHandshake(input);
    verifyOpening(input);
    verifyTrace(input);
    assertThat(splitFrames(input, 1 + input.length % 7))
        .isEqualTo(splitFrames(input, input.length));
  }

  private static void verifyHandshake(byte[] input) {
    WireFormat.Negotiation negotiation;
    try {
      negotiation = WireFormat.decodeHandshake(new BinaryReader(input), FormatRange.SUPPORTED);
    } catch (MalformedDataException exception) {
      return;
    }
    assertThat(negotiation == null).isEqualTo(input.length < WireFormat.HANDSHAKE_BYTES);
  }

  private static void verifyOpening(byte[] input) {
    Handshake handshake;
    try {
      handshake = WireFormat.decodeOpening(new BinaryReader(input));
    } catch (MalformedDataException exception) {
      return;
    }
    Encodable opening = writer -> WireFormat.encodeOpening(handshake, writer);
    assertThat(WireFormat.decodeOpening(new BinaryReader(opening.encodeToBytes())))
        .isEqualTo(handshake);
  }

  private static void verifyTrace(byte[] input) {
    byte[] body = input.clone();
    Trace trace;
    try {
      TraceChunk.recordRead(body, 0, body.length);
      trace = TraceChunk.decodeBody(new BinaryReader(body));
    } catch (MalformedDataException exception) {
      return;
    }
    byte[] encoded = trace.encodeToBytes();
    assertThat(Trace.decode(new BinaryReader(encoded)).encodeToBytes()).isEqualTo(encoded);
  }

  private static List<String> splitFrames(byte[] input, int pieceBytes) {
    List<String> frames = new ArrayList<>();
    FrameDecoder decoder = new FrameDecoder();
    try {
      for (int offset = 0; offset < input.length; offset += pieceBytes) {
        decoder.appendBytes(
            Unpooled.wrappedBuffer(input, offset, Math.min(pieceBytes, input.length - offset)));
        for (BinaryReader frame;
            decoder.hasHeader() && (frame = decoder.pollFrame(Limits.MAX_FRAME_BYTES)) != null; ) {
          frames.add(HexFormat.of().formatHex(frame.readRawBytes(frame.getRemainingBytes())));
        }
        decoder.discardConsumedBytes();
      }
    } catch (MalformedDataException exception) {
      frames.add(exception.getMessage());
    }
    return frames;
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fuzz/WireFormat.csv", maxCharsPerColumn = -1)
  void acceptsCorpusInput(String description, String hexInput) {
    fuzzerTestOneInput(HexFormat.of().parseHex(hexInput));
  }
}
