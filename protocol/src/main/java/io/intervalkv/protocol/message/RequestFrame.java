package io.intervalkv.protocol.message;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The envelope of a request.
 *
 * @param requestId repeated in the reply; 0 for a request that has no reply
 * @param mapEpoch the epoch of the cluster map that the sender routed with
 * @param unreachableEndpoint {@link Endpoints#NONE}, or an endpoint that the sender cannot reach. A
 *     follower of that endpoint relays the request.
 * @param restoreRunId the {@link RestoreRecord#runId} of the sender, or {@link
 *     RestoreRecord#NO_RUN_ID}
 */
public record RequestFrame(
    long requestId,
    int shardId,
    long mapEpoch,
    Request request,
    int unreachableEndpoint,
    long restoreRunId)
    implements Encodable {
  public RequestFrame(long requestId, int shardId, long mapEpoch, Request request) {
    this(requestId, shardId, mapEpoch, request, Endpoints.NONE, RestoreRecord.NO_RUN_ID);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeVarLong(shardId);
    writer.writeVarLong(mapEpoch);
    request.encode(writer);
    writer.writeVarLong(unreachableEndpoint);
    writer.writeVarLong(restoreRunId);
  }

  public static RequestFrame decode(BinaryReader reader) {
    RequestFrame frame =
        new RequestFrame(
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarLong(),
            Request.decode(reader),
            reader.readVarInt(),
            reader.readVarLong());
    reader.requireEnd();
    return frame;
  }
}
