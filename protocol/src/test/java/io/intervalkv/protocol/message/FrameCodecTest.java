package io.intervalkv.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  @Test
  void generatesEveryMessageType() {
    FrameGenerator generator = new FrameGenerator(0);
    assertThat(generator.generateRequests())
        .<Class<?>>map(frame -> frame.request().getClass())
        .containsAll(
            Stream.of(Request.class, Request.MembershipRequest.class)
                .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                .filter(Class::isRecord)
                .toList());
    assertThat(generator.generateReplies())
        .<Class<?>>map(frame -> frame.reply().getClass())
        .contains(Reply.class.getPermittedSubclasses());
  }

  @Test
  void decodesWhatItEncodes() {
    for (Encodable frame : generateFrames(100)) {
      int version = FormatRange.SUPPORTED.maxVersion();
      BinaryReader reader = new BinaryReader(frame.encodeToBytes(version), version);
      assertThat(
              (Object)
                  (frame instanceof RequestFrame
                      ? RequestFrame.decode(reader)
                      : ReplyFrame.decode(reader)))
          .usingRecursiveComparison()
          .isEqualTo(frame);
    }
  }

  @Test
  void keepsItsEncodingInTheEarlierFormat() {
    for (Encodable frame : generateFrames(100)) {
      byte[] bytes = frame.encodeToBytes();
      assertThat(decodeFrame(frame, bytes).encodeToBytes()).isEqualTo(bytes);
    }
  }

  @Test
  void refusesTruncatedAndExtendedFrames() {
    for (Encodable frame : generateFrames(20)) {
      byte[] bytes = frame.encodeToBytes();
      for (int length = 0; length <= bytes.length + 1; length++) {
        if (length != bytes.length) {
          byte[] resizedBytes = Arrays.copyOf(bytes, length);
          assertThatThrownBy(() -> decodeFrame(frame, resizedBytes))
              .isInstanceOf(MalformedDataException.class);
        }
      }
    }
  }

  @Test
  void throwsOnlyMalformedDataExceptionForMutatedFrames() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (Encodable frame : generateFrames(100)) {
      for (int mutationIndex = 0; mutationIndex < 100; mutationIndex++) {
        byte[] bytes = frame.encodeToBytes();
        int offset = random.nextInt(bytes.length);
        // A run of 0xFF turns a length or a count into a huge or a negative number.
        Arrays.fill(
            bytes,
            offset,
            Math.min(bytes.length, offset + random.nextInt(1, 11)),
            (byte) (random.nextBoolean() ? 0xFF : random.nextInt()));
        try {
          decodeFrame(frame, bytes);
        } catch (MalformedDataException exception) {
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isGreaterThan(10_000);
  }

  @Test
  void refusesMoreKeysThanATransactionMayHave() {
    List<Key> keys = Collections.nCopies(Limits.MAX_TRANSACTION_KEY_COUNT + 1, Key.of("a"));
    RequestFrame frame = new RequestFrame(1, 1, 1, new Request.Read(0, 0, keys));
    assertThatThrownBy(() -> decodeFrame(frame, frame.encodeToBytes()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("element count 10001 exceeds 10000");
  }

  @Test
  void encodesGoldenBytes() {
    RequestFrame frame =
        new RequestFrame(300, 2, 3, new Request.Read(5, 0, List.of(Key.of("a", "b"))));
    assertThat(HexFormat.of().formatHex(frame.encodeToBytes()))
        .isEqualTo(
            "ac02"
                + "00"
                + "02"
                + "03"
                + "02"
                + "0000000000000005"
                + "00"
                + "01"
                + "0001610162"
                + "0000"
                + "00"
                + "00"
                + "00"
                + "00"
                + "00");
  }

  private static List<Encodable> generateFrames(int seedCount) {
    List<Encodable> frames = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      FrameGenerator generator = new FrameGenerator(seed);
      frames.addAll(generator.generateRequests());
      frames.addAll(generator.generateReplies());
    }
    return frames;
  }

  /** Decodes {@code bytes} with the decoder for the type of {@code frame}. */
  private static Encodable decodeFrame(Encodable frame, byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return frame instanceof RequestFrame ? RequestFrame.decode(reader) : ReplyFrame.decode(reader);
  }
}
