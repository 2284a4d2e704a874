package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.Set;
import java.util.TreeSet;

/** One round of pre-votes or votes for this replica. */
final class Election {
  private final ReplicaContext context;
  private final VoteRequest request;
  private final Set<Integer> supporterIds = new TreeSet<>();

  Election(ReplicaContext context, boolean isPreVote) {
    this.context = context;
    EntryBuffer entries = context.log.getEntries();
    long term = context.getTerm() + (isPreVote ? 1 : 0);
    request = new VoteRequest(term, entries.getLastIndex(), entries.getLastTerm(), isPreVote);
  }

  boolean isPreVote() {
    return request.isPreVote();
  }

  /** Votes for this replica and asks the others. A real vote must be durable before this call. */
  void requestVotes() {
    for (int voterId : context.log.getMembership().voters()) {
      if (voterId == context.memberId) {
        supporterIds.add(voterId);
      } else {
        context.host.sendMessage(voterId, request);
      }
    }
  }

  void recordResponse(int senderId, VoteResponse response) {
    if (response.isGranted()
        && response.isPreVote() == request.isPreVote()
        && response.term() == request.term()
        && context.isVoter(senderId)) {
      supporterIds.add(senderId);
    }
  }

  boolean isWon() {
    return context.log.getMembership().isQuorum(supporterIds::contains);
  }
}
