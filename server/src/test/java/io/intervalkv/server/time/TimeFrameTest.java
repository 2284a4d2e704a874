package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.testing.DecoderCheck;
import org.junit.jupiter.api.Test;

class TimeFrameTest {
  @Test
  void decodesOrRefusesEachChangedByte() {
    TimeFrame frame = new TimeFrame(1, -2, new TimeSample(3, 4, 5, 6_000_000, -7, true));
    byte[] bytes = frame.encodeToBytes();
    assertThat(TimeFrame.decode(new BinaryReader(bytes))).isEqualTo(frame);
    for (int index = 0; index < bytes.length; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] changed = bytes.clone();
        changed[index] = (byte) value;
        DecoderCheck.verifyDecoder(changed, TimeFrame::decode);
      }
    }
  }
}
