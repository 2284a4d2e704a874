package io.intervalkv.transport.netty;

/**
 * Decides when the replies of one socket are complete: once each party with unanswered requests has
 * appended a reply since the last completion. The loops of a node share their rounds, so that is
 * one write per round, and the sender of a transaction's phase needs all its replies anyway.
 *
 * <p>A write at the time limit is no completion, so a late party's reply does not wait again.
 */
final class ReplyBarrier {
  /** What the barrier knows about one source of replies. */
  static class Party {
    private boolean isCounted;
    private long lastReplyGeneration = -1;
  }

  private long generation;
  private int pendingPartyCount;
  private int awaitedPartyCount;

  /** Returns whether no party is awaited anymore. */
  boolean updateParty(Party party, boolean hasReplied, boolean hasPendingReply) {
    countParty(party, -1);
    if (hasReplied) {
      party.lastReplyGeneration = generation;
    }
    party.isCounted = hasPendingReply;
    countParty(party, 1);
    if (awaitedPartyCount > 0) {
      return false;
    }
    generation++;
    awaitedPartyCount = pendingPartyCount;
    return true;
  }

  private void countParty(Party party, int delta) {
    if (party.isCounted) {
      pendingPartyCount += delta;
      if (party.lastReplyGeneration != generation) {
        awaitedPartyCount += delta;
      }
    }
  }
}
