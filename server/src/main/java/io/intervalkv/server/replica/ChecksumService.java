package io.intervalkv.server.replica;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.request.InboundRequest;
import io.intervalkv.storage.state.ReplicaChecksum;
import io.intervalkv.storage.state.ReplicaState;
import java.util.function.Consumer;

/**
 * Computes the state checksum of one replica. It runs one computation at a time, because each reads
 * the whole replica and delays the store's writes.
 */
final class ChecksumService {
  private final RaftReplica raft;
  private final ReplicaState state;
  private boolean isComputing;

  ChecksumService(RaftReplica raft, ReplicaState state) {
    this.raft = raft;
    this.state = state;
  }

  /** Answers a {@link Request.GetChecksum}. */
  void handleRequest(InboundRequest request) {
    boolean isStarted =
        tryComputeChecksum(
            result ->
                request.sendReply(
                    new Reply.ChecksumReply(result.appliedIndex(), result.checksum())),
            () ->
                request.sendReply(
                    new Reply.Failure(
                        ErrorCode.NOT_READY,
                        "the replica has met a checksum error, and is being repaired")));
    if (!isStarted) {
      request.sendReply(
          new Reply.Failure(
              ErrorCode.NOT_READY,
              "the replica has no usable state yet, or computes another checksum"));
    }
  }

  /**
   * Returns false, and calls neither callback, if the replica has no applied state or another
   * computation is running.
   */
  boolean tryComputeChecksum(Consumer<ReplicaChecksum> callback, Runnable onDamage) {
    if (isComputing || !raft.isStateMachineUsable() || raft.getAppliedIndex() == 0) {
      return false;
    }
    isComputing = true;
    state.computeChecksum(
        checksum -> {
          isComputing = false;
          callback.accept(checksum);
        },
        () -> {
          isComputing = false;
          onDamage.run();
        });
    return true;
  }
}
