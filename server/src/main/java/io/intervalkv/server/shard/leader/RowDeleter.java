package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes rows with ordinary transactions of one shard, which its leader runs. They validate the
 * version of each row, so a row that was written again meanwhile is not lost.
 */
final class RowDeleter {
  private final LoopContext loopContext;
  private final int shardId;
  private final BiConsumer<Request, Responder> requestHandler;

  RowDeleter(LoopContext loopContext, int shardId, BiConsumer<Request, Responder> requestHandler) {
    this.loopContext = loopContext;
    this.shardId = shardId;
    this.requestHandler = requestHandler;
  }

  /**
   * The deletes commit above {@code nowMicros}, also if the cluster time steps back meanwhile.
   *
   * @param startMicros the transaction's age in a conflict
   * @param callback gets null if the shard has refused the request. It does not run if the term
   *     ends first.
   */
  void deleteRows(
      List<KeyAccess> deletes,
      long nowMicros,
      long startMicros,
      Consumer<@Nullable Decision> callback) {
    AttemptId id =
        new AttemptId(
            nowMicros,
            loopContext.getEventLoop().getRandom().nextLong(),
            deletes.getFirst().key().getHashPosition());
    int[] participants = {shardId};
    requestHandler.accept(
        new Request.Prepare(
            id,
            DecisionFunction.VERSION,
            participants,
            /* sessionVersion= */ nowMicros,
            startMicros,
            1,
            0,
            deletes,
            List.of(),
            IntentClaim.NO_OWNER),
        new Responder() {
          @Override
          public void sendReply(Reply reply) {
            Decision decision =
                reply instanceof Reply.StateReply vote
                    ? new DecisionFunction(1).addState(0, vote.state())
                    : null;
            if (decision != null) {
              requestHandler.accept(
                  new Request.Decide(id, decision, /* isFromResolver= */ false), this);
            }
            callback.accept(decision);
          }

          @Override
          public long getConnectionId() {
            return Long.MAX_VALUE;
          }

          @Override
          public long getMapEpoch() {
            return loopContext.getClusterMap().getEpoch();
          }
        });
  }
}
