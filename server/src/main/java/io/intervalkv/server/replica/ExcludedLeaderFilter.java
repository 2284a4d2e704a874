package io.intervalkv.server.replica;

import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the messages of a leader that {@link Peer#isExcluded}. Each of them would cancel the
 * pre-vote, or make the candidate's log outdated.
 */
final class ExcludedLeaderFilter {
  private record WithheldAppend(Peer sender, RaftMessage message) {}

  private final RaftReplica raft;
  private final ElectionBackoff backoff;
  private @Nullable WithheldAppend lastAppend;

  ExcludedLeaderFilter(RaftReplica raft, ElectionBackoff backoff) {
    this.raft = raft;
    this.backoff = backoff;
  }

  void handleMessage(Peer sender, RaftMessage message) {
    boolean isExcluded =
        sender.isExcluded() && !backoff.isActive() && message.term() == raft.getTerm();
    if (isExcluded && message instanceof RaftMessage.AppendRequest) {
      lastAppend = new WithheldAppend(sender, message);
    } else if (!isExcluded || !(message instanceof RaftMessage.Heartbeat)) {
      raft.handleMessage(sender.getEndpoint(), message);
    }
  }

  /** Delivers the last append after the exclusion, so that the leader resends without a timeout. */
  void tick() {
    WithheldAppend append = lastAppend;
    if (append != null && !append.sender.isExcluded()) {
      lastAppend = null;
      raft.handleMessage(append.sender.getEndpoint(), append.message);
    }
  }
}
