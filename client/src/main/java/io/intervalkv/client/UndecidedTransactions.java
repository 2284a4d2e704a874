package io.intervalkv.client;

import io.intervalkv.client.status.VoteDetails;
import io.intervalkv.protocol.TransactionTag;
import java.util.List;
import java.util.Map;

/**
 * The transactions that hold keys on some shard, as the leaders reported them at about one time.
 *
 * @param transactions the oldest first
 * @param omittedVoteCount the votes beyond the 100 oldest of each shard
 * @param errorsByShardId the shards that did not answer, and why
 */
public record UndecidedTransactions(
    List<Entry> transactions, int omittedVoteCount, Map<Integer, String> errorsByShardId) {
  /**
   * One transaction. A participant without an entry has not voted, has decided, or did not answer.
   *
   * @param votesByShardId not empty
   */
  public record Entry(TransactionId id, Map<Integer, VoteDetails> votesByShardId) {
    public long getAgeMillis() {
      return votesByShardId.values().stream().mapToLong(VoteDetails::ageMillis).max().orElse(0);
    }

    /** Returns the tag, unless every voting shard has changed its leader since. */
    public TransactionTag getTag() {
      return votesByShardId.values().stream()
          .map(VoteDetails::tag)
          .filter(tag -> !tag.isEmpty())
          .findFirst()
          .orElse(TransactionTag.NONE);
    }

    public List<Integer> getParticipantShardIds() {
      return votesByShardId.values().iterator().next().participants();
    }
  }
}
