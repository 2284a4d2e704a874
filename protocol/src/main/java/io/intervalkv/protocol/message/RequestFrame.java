package io.intervalkv.protocol.message;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of a request.
 *
 * @param requestId repeated in the reply; 0 for a request that has no reply
 * @param mapEpoch the epoch of the cluster map that the sender routed with
 * @param unreachableEndpoint {@link Endpoints#NONE}, or an endpoint that the sender cannot reach. A
 *     follower of that endpoint relays the request.
 * @param restoreRunId the {@link RestoreRecord#runId} of the sender, or {@link
 *     RestoreRecord#NO_RUN_ID}
 * @param timeoutMicros the time from this transmission to the sender's deadline, or 0 if it has
 *     none
 * @param priority that of the transaction, if this is one of its first reads, and otherwise {@link
 *     #ADMITTED}
 * @param assertedOrigin the first sender, if a node has forwarded the request
 */
public record RequestFrame(
    long requestId,
    int shardId,
    long mapEpoch,
    Request request,
    int unreachableEndpoint,
    long restoreRunId,
    long timeoutMicros,
    int priority,
    @Nullable RequestOrigin assertedOrigin)
    implements Encodable {
  /** The priority of a request that no {@link ReplyFrame#admissionThreshold} refuses. */
  public static final int ADMITTED = 0;

  public RequestFrame(long requestId, int shardId, long mapEpoch, Request request) {
    this(
        requestId,
        shardId,
        mapEpoch,
        request,
        Endpoints.NONE,
        RestoreRecord.NO_RUN_ID,
        0,
        ADMITTED,
        null);
  }

  public RequestFrame withAssertedOrigin(RequestOrigin origin) {
    return new RequestFrame(
        requestId,
        shardId,
        mapEpoch,
        request,
        unreachableEndpoint,
        restoreRunId,
        timeoutMicros,
        priority,
        origin);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeVarLong(shardId);
    writer.writeVarLong(mapEpoch);
    request.encode(writer);
    writer.writeVarLong(unreachableEndpoint);
    writer.writeVarLong(restoreRunId);

    writer.writeVarLong(timeoutMicros);
    writer.writeVarLong(priority);
    writer.writeNullable(assertedOrigin);
  }

  /** Returns the {@link #requestId} of an encoded frame, without consuming input. */
  public static long peekRequestId(BinaryReader reader) {
    return reader.duplicate().readVarLong();
  }

  public static RequestFrame decode(BinaryReader reader) {
    RequestFrame frame =
        new RequestFrame(
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarLong(),
            Request.decode(reader),
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readNullable(RequestOrigin::decode));
    reader.requireEnd();
    return frame;
  }
}
