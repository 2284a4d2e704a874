package io.intervalkv.raft;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a majority of the voters complete. It decides, for one leader, where an entry that its
 * store lacks comes from, when a voter may get a snapshot instead, and when a voter may be
 * replaced. See journal/repair-in-place.md.
 */
final class CompletenessRules {
  private final ReplicaContext context;
  private final List<FollowerProgress> followers;
  private long reportedSecuredIndex;

  /**
   * @param followers the leader's list, which follows the membership
   */
  CompletenessRules(ReplicaContext context, List<FollowerProgress> followers) {
    this.context = context;
    this.followers = followers;
  }

  /** Returns the index through which {@code memberId} holds the log beside a complete state. */
  long getCompleteIndex(int memberId) {
    if (memberId == context.memberId) {
      return context.isStateMachineUsable() ? context.log.getDurableIndex() : -1;
    }
    for (FollowerProgress follower : followers) {
      if (follower.memberId == memberId) {
        return follower.findLatestCompleteIndex();
      }
    }
    return -1;
  }

  /** Returns whether a quorum of {@code membership} holds {@code index} beside complete states. */
  boolean hasCompleteQuorum(Membership membership, long index) {
    return membership.isQuorum(voterId -> getCompleteIndex(voterId) >= index);
  }

  long findSecuredIndex() {
    return Math.max(context.findSecuredIndex(), reportedSecuredIndex);
  }

  void recordSecuredIndex(long index) {
    reportedSecuredIndex = Math.max(reportedSecuredIndex, index);
  }

  /**
   * Returns a member to ask for the entry at {@code index} on behalf of {@code receiverId}, or
   * null. None is asked for a learner, or for an entry that was truncated and that a complete
   * quorum holds now.
   */
  @Nullable FollowerProgress findHolder(int receiverId, long index, Set<Integer> askedIds) {
    if (!context.host.canFetchEntries()
        || !context.isVoter(receiverId)
        || (context.isStateMachineUsable()
            && index <= context.store.getTruncatedIndex()
            && hasCompleteQuorum(context.log.getMembership(), index))) {
      return null;
    }
    return followers.stream()
        .filter(
            follower ->
                follower.memberId != receiverId
                    && !askedIds.contains(follower.memberId)
                    && follower.isResponsive()
                    && follower.stream.getMatchIndex() >= index)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a voter waits for an unsecured entry that only another leader could supply. */
  boolean needsEntriesWithoutFetch() {
    if (context.host.canFetchEntries()) {
      return false;
    }
    for (int i = 0; i < followers.size(); i++) {
      AppendStream stream = followers.get(i).stream;
      if (followers.get(i).isVoter
          && stream.isAwaitingSnapshot()
          && stream.getMissingIndex() > findSecuredIndex()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code receiverId}, which lacks the entry at {@code index}, may become
   * incomplete. A voter may if that entry is secured, so that the majority does not include it, or
   * if no voter can supply the entry. An unreachable voter may still store it.
   *
   * @param refusedIds the members that have answered that they do not store the entry
   */
  boolean isSnapshotAllowed(int receiverId, long index, Set<Integer> refusedIds) {
    return !context.isVoter(receiverId)
        || index <= findSecuredIndex()
        || followers.stream()
            .filter(follower -> follower.isVoter && follower.memberId != receiverId)
            .allMatch(
                follower ->
                    refusedIds.contains(follower.memberId)
                        || follower.stream.isStalledAtOrBefore(index));
  }
}
