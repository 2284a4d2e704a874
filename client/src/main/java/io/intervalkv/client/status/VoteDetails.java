package io.intervalkv.client.status;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import java.util.List;

/**
 * A leader's description of a vote that has no decision.
 *
 * @param tag empty for a vote of an earlier leader
 * @param participants the ids of all participating shards
 * @param keys a sample of the held keys, the written ones first
 * @param waiterCount the reads and outcome queries that wait for the decision
 * @param isResolving whether the leader is asking the other participants
 */
public record VoteDetails(
    TransactionTag tag,
    long ageMillis,
    List<Integer> participants,
    List<Key> keys,
    int waiterCount,
    boolean isResolving) {}
