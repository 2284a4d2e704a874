package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.loop.ParticipantMonitor;
import io.intervalkv.server.loop.ParticipantMonitor.Availability;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's requests to other participants, and records them in the {@link
 * ParticipantMonitor}.
 */
final class ParticipantRequester {
  private final ShardContext context;
  private final ParticipantMonitor monitor;
  private final int localShardId;
  private final IntConsumer probeSender = this::sendProbe;
  private final IntConsumer suspectProbeSender = this::probeSuspectedShard;

  ParticipantRequester(ShardContext context, int localShardId) {
    this.context = context;
    this.monitor = context.getParticipantMonitor();
    this.localShardId = localShardId;
  }

  /** See {@link ParticipantMonitor#canWaitFor}. */
  boolean canWaitFor(int[] shardIds) {
    return monitor.canWaitFor(shardIds, localShardId, probeSender);
  }

  boolean hasRequestSlot(int shardId, boolean isPartialRound) {
    return monitor.hasRequestSlot(shardId, isPartialRound);
  }

  /** Returns whether a round can ask each of {@code shardIds}. */
  boolean hasRequestSlots(int[] shardIds) {
    return hasRequestSlots(shardIds, /* isPartialRound= */ false);
  }

  /** Returns whether requests to {@code shardIds} leave half of the slots to recovery. */
  boolean hasSpareRequestSlots(int[] shardIds) {
    return hasRequestSlots(shardIds, /* isPartialRound= */ true);
  }

  private boolean hasRequestSlots(int[] shardIds, boolean isPartialRound) {
    for (int shardId : shardIds) {
      if (shardId != localShardId && !hasRequestSlot(shardId, isPartialRound)) {
        return false;
      }
    }
    return true;
  }

  /** See {@link ParticipantMonitor#canAdmitVote}. */
  boolean canAdmitVote(long sizeBytes, int[] shardIds) {
    return monitor.canAdmitVote(sizeBytes, shardIds, localShardId, probeSender);
  }

  /** See {@link ParticipantMonitor#checkAvailability}. */
  Availability checkAvailability(Request.Prepare request) {
    // A partition can separate this loop from a shard that the client reaches.
    return request.areParticipantsConfirmed()
        ? Availability.PRESUMED
        : monitor.checkAvailability(request.participants(), localShardId, suspectProbeSender);
  }

  private void probeSuspectedShard(int shardId) {
    context.countEvent("outage_probes");
    sendRequest(
        shardId,
        new Request.GetFreshVersion(),
        _ -> {
          if (monitor.finishProbe(shardId)) {
            probeSuspectedShard(shardId);
          }
        });
  }

  private void sendProbe(int shardId) {
    sendRequest(shardId, new Request.GetFreshVersion(), _ -> {});
  }

  /** Passes the reply to {@code handler}, or null after a timeout. */
  void sendRequest(int shardId, Request request, Consumer<@Nullable Reply> handler) {
    monitor.recordRequest(shardId);
    context
        .getRequester()
        .sendRequest(
            shardId,
            request,
            context.getEventLoop().getMonotonicNanos() + ParticipantMonitor.REQUEST_TIMEOUT_NANOS,
            new ShardRequester.ReplyHandler() {
              @Override
              public void handleReply(Reply reply) {
                monitor.recordReply(shardId);
                handler.accept(reply);
              }

              @Override
              public void handleTimeout(String lastError) {
                monitor.recordTimeout(shardId);
                handler.accept(null);
              }
            });
  }
}
