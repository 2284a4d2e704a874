package io.intervalkv.server.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.server.formation.Placement;
import io.intervalkv.server.testing.DecoderCheck;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GossipFrameTest {
  @Test
  void decodesOrRefusesEachChangedByte() {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new NodeInfo(id, new NodeAddress("host", id), "zone", 2))
            .toList();
    byte[] bytes = new GossipFrame(1, Placement.createMap(1, nodes, 3, 3)).encodeToBytes();
    assertThat(GossipFrame.decode(new BinaryReader(bytes)).encodeToBytes()).isEqualTo(bytes);
    for (int index = 0; index < bytes.length; index++) {
      for (int value = 0; value < 256; value += 5) {
        byte[] changed = bytes.clone();
        changed[index] = (byte) value;
        DecoderCheck.verifyDecoder(changed, GossipFrame::decode);
      }
    }
  }
}
