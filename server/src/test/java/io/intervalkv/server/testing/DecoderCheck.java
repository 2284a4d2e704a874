package io.intervalkv.server.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.function.Function;

/** The property that fuzz targets check of a decoder. */
public final class DecoderCheck {
  private DecoderCheck() {}

  /**
   * Fails unless {@code input} is refused as malformed, or its result can be encoded and decoded
   * again without a change, as happens when a node logs or forwards it.
   */
  public static void verifyDecoder(byte[] input, Function<BinaryReader, Encodable> decoder) {
    FormatRange formats = FormatRange.SUPPORTED;
    for (int version = formats.minVersion(); version <= formats.maxVersion(); version++) {
      verifyDecoder(input, decoder, version);
    }
  }

  private static void verifyDecoder(
      byte[] input, Function<BinaryReader, Encodable> decoder, int formatVersion) {
    Encodable message;
    try {
      message = decoder.apply(new BinaryReader(input, formatVersion));
    } catch (MalformedDataException _) {
      return;
    }
    byte[] encoding = message.encodeToBytes(formatVersion);
    assertThat(
            decoder.apply(new BinaryReader(encoding, formatVersion)).encodeToBytes(formatVersion))
        .isEqualTo(encoding);
  }
}
