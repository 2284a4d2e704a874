package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * Asks an initial node for a {@link FormationReport}.
 *
 * @param roundId random; repeated in the report
 */
record FormationPoll(long roundId, NodeAddress sender) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(roundId);
    sender.encode(writer);
  }

  static FormationPoll decode(BinaryReader reader) {
    FormationPoll poll = new FormationPoll(reader.readLong(), NodeAddress.decode(reader));
    reader.requireEnd();
    return poll;
  }
}
