package io.intervalkv.protocol.message;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * Asks a node for an {@link InitReply}, and may authorize the first initial node to form a cluster.
 *
 * @param clusterId the id of the cluster to form, or 0 for no authorization
 * @param nonce from that node's reply, so that a delayed request has no effect on a later process
 * @param replyNanos from that reply too, so that it has no effect after a pause of the node
 * @param isRestoreRequired see {@link ClusterMap#isRestoreRequired}. Only true is encoded, so that
 *     a node of an earlier release refuses the request instead of forming an unlocked cluster.
 */
public record InitRequest(long clusterId, long nonce, long replyNanos, boolean isRestoreRequired)
    implements Encodable {
  public static final InitRequest QUERY = new InitRequest(0, 0, 0, /* isRestoreRequired= */ false);

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(clusterId);
    writer.writeLong(nonce);
    writer.writeLong(replyNanos);
    if (isRestoreRequired) {
      writer.writeBoolean(true);
    }
  }

  public static InitRequest decode(BinaryReader reader) {
    InitRequest request =
        new InitRequest(
            reader.readNonNegativeLong(),
            reader.readLong(),
            reader.readLong(),
            reader.hasRemaining() && reader.readBoolean());
    reader.requireEnd();
    return request;
  }
}
