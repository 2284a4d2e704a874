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
 * @param timeoutMicros the time from this transmission to the sender's deadline, or 0 if it has
 *     none
 * @param priority that of the transaction, if this is one of its first reads, and otherwise {@link
 *     #ADMITTED}
 */
public record RequestFrame(
    long requestId,
    int shardId,
    long mapEpoch,
    Request request,
    int timeoutMicros,
    int priority,
    Options options)
    implements Encodable {
  /** The priority of a request that no {@link ReplyFrame#admissionThreshold} refuses. */
  public static final int ADMITTED = 0;

  /**
   * The id of a {@link Request.GetClusterMap} that the node answers again whenever a node joins,
   * until the connection closes.
   */
  public static final long MEMBER_WATCH_ID = Long.MAX_VALUE - 1;

  /**
   * The id of a {@link Request.GetClusterMap} that only tests the connection. The node answers it
   * with a short failure, because all sessions may test a slow leader at once. A {@link
   * Request.Read} with this id tests large packets, and gets a long failure.
   */
  public static final long PROBE_ID = Long.MAX_VALUE - 2;

  /**
   * The fields that few requests set. All other frames share one instance.
   *
   * @param unreachableEndpoint {@link Endpoints#NONE}, or an endpoint that the sender cannot reach.
   *     A follower of that endpoint relays the request.
   * @param restoreRunId the {@link RestoreRecord#runId} of the sender, or {@link
   *     RestoreRecord#NO_RUN_ID}
   * @param assertedOrigin the first sender, if a node has forwarded the request
   */
  public record Options(
      int unreachableEndpoint, long restoreRunId, @Nullable RequestOrigin assertedOrigin) {
    private static final Options DEFAULT =
        new Options(Endpoints.NONE, RestoreRecord.NO_RUN_ID, null);

    private static Options createOrReuse(
        int unreachableEndpoint, long restoreRunId, @Nullable RequestOrigin assertedOrigin) {
      return unreachableEndpoint == DEFAULT.unreachableEndpoint
              && restoreRunId == DEFAULT.restoreRunId
              && assertedOrigin == null
          ? DEFAULT
          : new Options(unreachableEndpoint, restoreRunId, assertedOrigin);
    }
  }

  public RequestFrame(
      long requestId,
      int shardId,
      long mapEpoch,
      Request request,
      int unreachableEndpoint,
      long restoreRunId,
      long timeoutMicros,
      int priority,
      @Nullable RequestOrigin assertedOrigin) {
    this(
        requestId,
        shardId,
        mapEpoch,
        request,
        Math.toIntExact(timeoutMicros),
        priority,
        Options.createOrReuse(unreachableEndpoint, restoreRunId, assertedOrigin));
  }

  public RequestFrame(long requestId, int shardId, long mapEpoch, Request request) {
    this(requestId, shardId, mapEpoch, request, 0, ADMITTED, Options.DEFAULT);
  }

  public int unreachableEndpoint() {
    return options.unreachableEndpoint;
  }

  public long restoreRunId() {
    return options.restoreRunId;
  }

  public @Nullable RequestOrigin assertedOrigin() {
    return options.assertedOrigin;
  }

  public RequestFrame withAssertedOrigin(RequestOrigin origin) {
    Options newOptions = new Options(unreachableEndpoint(), restoreRunId(), origin);
    return new RequestFrame(
        requestId, shardId, mapEpoch, request, timeoutMicros, priority, newOptions);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(requestId);
    writer.writeVarLong(priority);
    writer.writeVarLong(shardId);
    writer.writeVarLong(mapEpoch);
    request.encode(writer);
    writer.writeVarLong(unreachableEndpoint());
    writer.writeVarLong(restoreRunId());
    writer.writeVarLong(timeoutMicros);
    writer.writeNullable(assertedOrigin());
  }

  /** Returns the {@link #requestId} of an encoded frame, without consuming input. */
  public static long peekRequestId(BinaryReader reader) {
    return reader.duplicate().readVarLong();
  }

  /** Returns the {@link #priority} of an encoded frame, without consuming input. */
  public static int peekPriority(BinaryReader reader) {
    BinaryReader header = reader.duplicate();
    header.readVarLong();
    return header.readVarInt();
  }

  public static RequestFrame decode(BinaryReader reader) {
    long requestId = reader.readVarLong();
    int priority = reader.readVarInt();
    RequestFrame frame =
        new RequestFrame(
            requestId,
            reader.readVarInt(),
            reader.readVarLong(),
            Request.decode(reader),
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarInt(),
            priority,
            reader.readNullable(RequestOrigin::decode));
    reader.requireEnd();
    return frame;
  }
}
