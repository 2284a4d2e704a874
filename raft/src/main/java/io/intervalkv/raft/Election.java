package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.Map;
import java.util.TreeMap;

/** One round of pre-votes or votes for this replica. */
final class Election {
  private final ReplicaContext context;
  private final VoteRequest request;

  private final Map<Integer, Credential> supporters = new TreeMap<>();

  Election(ReplicaContext context, boolean isPreVote) {
    this.context = context;

    EntryBuffer entries = context.log.getEntries();
    long term = context.getTerm() + (isPreVote ? 1 : 0);
    request =
        new VoteRequest(
            term,
            context.admission.getToken(),
            context.log.getMembership().generation(),
            entries.getLastIndex(),
            entries.getLastTerm(),
            isPreVote);
  }

  boolean isPreVote() {
    return request.isPreVote();
  }

  /** Votes for this replica and asks the others. A real vote must be durable before this call. */
  void requestVotes() {
    for (int voterId : context.log.getMembership().voters()) {
      if (voterId == context.memberId) {
        supporters.put(voterId, context.admission.getCredential());
      } else {
        context.host.sendMessage(voterId, request);
      }
    }
  }

  void repeatRequest(int memberId) {
    if (context.isVoter(memberId)) {
      context.host.sendMessage(memberId, request);
    }
  }

  void recordResponse(int senderId, VoteResponse response) {
    if (response.isGranted()
        && response.isPreVote() == request.isPreVote()
        && response.term() == request.term()
        && response.candidateToken() == request.candidateToken()
        && context.isVoter(senderId)) {
      supporters.put(senderId, response.credential());
    }
  }

  void recordAdvanceVote(int senderId, RaftMessage.AdvanceVote vote) {
    if (!new LogPosition(request.lastIndex(), request.lastTerm()).isBehind(vote.lastPosition())) {
      recordResponse(
          senderId,
          new VoteResponse(vote.term(), vote.credential(), vote.candidateToken(), false, true));
    }
  }

  boolean isWon() {
    return isWonByMajority() || context.quorumRules.isUnanimous(supporters);
  }

  boolean isWonByMajority() {
    return context.quorumRules.hasMajority(supporters);
  }

  boolean hasConfirmedSupporter() {
    return supporters.values().stream()
        .anyMatch(
            credential ->
                credential instanceof Credential.Recovering process
                    && !process.predecessors().isEmpty());
  }

  /** Returns the credentials of the granted votes, by member id. */
  Map<Integer, Credential> getSupporters() {
    return supporters;
  }
}
