package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBuf;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireVersionTest {
  /** The handshake of a client of release 0.1.0. */
  private static final byte[] VERSION_1_HANDSHAKE =
      HexFormat.of().parseHex("49564b56" + "00000001" + "00000001" + "00".repeat(17));

  @Test
  void refusesHandshakeOfVersion1() {
    BinaryReader reader = new BinaryReader(VERSION_1_HANDSHAKE, 0, VERSION_1_HANDSHAKE.length);

    assertThatThrownBy(() -> WireFormat.decodeHandshake(reader, FormatRange.SUPPORTED))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("protocol versions 1 to 1 are not supported");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void refusesHandshakeOfVersions2And3(int version) {
    byte[] handshake =
        HexFormat.of().parseHex("49564b56" + "%08x".formatted(version).repeat(2) + "00".repeat(17));
    BinaryReader reader = new BinaryReader(handshake, 0, handshake.length);

    assertThatThrownBy(() -> WireFormat.decodeHandshake(reader, FormatRange.SUPPORTED))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("protocol versions %d to %d are not supported", version, version);
  }

  @Test
  void sendsVersionRangeThatExcludesEarlierVersions() {
    ByteBuf handshake =
        WireFormat.encodeHandshake(
            new Handshake(Handshake.Purpose.REQUESTS, 0, 0, 0), FormatRange.SUPPORTED);

    // A node of version 1 checks the range only after it has received a whole handshake.
    assertThat(handshake.readableBytes()).isGreaterThanOrEqualTo(VERSION_1_HANDSHAKE.length);
    assertThat(handshake.readInt()).isEqualTo(WireFormat.MAGIC);
    assertThat(handshake.readInt()).isGreaterThan(4);
  }
}
