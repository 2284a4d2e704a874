package io.intervalkv.client.internal.commit;

import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.KeyEntry;
import io.intervalkv.client.internal.session.RequestResult;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Claims the keys that a protected attempt modifies without reading them. A prepare waits for one
 * key at a time, so younger transactions could otherwise keep taking its other keys. Intents are
 * advisory, so a refusal does not fail the attempt. Confined to the event loop.
 */
final class BlindWriteClaims {
  /** The overwrites or the adds of one shard. */
  private record Group(boolean isAdd, int shardId) {}

  private BlindWriteClaims() {}

  /** Runs {@code continuation} after the replies, or at once if there is nothing to claim. */
  static void claimKeys(AttemptState attempt, long deadlineNanos, Runnable continuation) {
    if (!attempt.intents.shouldClaimRanges() || attempt.session.isClosed()) {
      continuation.run();
      return;
    }
    Map<Group, List<KeyEntry>> groups = groupBlindWrites(attempt);
    RequestResult.collectResults(
        groups.entrySet(),
        (group, handler) ->
            sendClaim(attempt, group.getKey(), group.getValue(), deadlineNanos, handler),
        results -> continuation.run());
  }

  private static void sendClaim(
      AttemptState attempt,
      Group group,
      List<KeyEntry> entries,
      long deadlineNanos,
      ReplyHandler handler) {
    IntentClaim claim =
        group.isAdd
            ? attempt.intents.createAddClaim(group.shardId, entries.size())
            : attempt.intents.createClaim(
                group.shardId, entries, /* isLongWait= */ false, ReadMode.NEVER, deadlineNanos);
    List<Key> keys = entries.stream().map(entry -> entry.key).sorted().toList();
    TransactionTag tag = attempt.context.getOptions().tag();
    Request request = new Request.Read(0, Request.Read.LATEST, keys, claim, keys.size(), tag);
    attempt.session.getRouter().sendRequest(group.shardId, request, deadlineNanos, handler);
  }

  private static Map<Group, List<KeyEntry>> groupBlindWrites(AttemptState attempt) {
    Session session = attempt.session;
    Map<Group, List<KeyEntry>> groups =
        new TreeMap<>(Comparator.comparing(Group::isAdd).thenComparingInt(Group::shardId));
    for (KeyEntry entry : attempt.accesses.getEntries()) {
      if (entry.write != null && !entry.isRequested) {
        Group group = new Group(!entry.write.isOverwrite(), session.findShardId(entry.key));
        groups.computeIfAbsent(group, ignored -> new ArrayList<>()).add(entry);
      }
    }
    // The prepare of a single key keeps its turn, and that for an unavailable shard is never sent.
    return groups.values().stream().mapToInt(List::size).sum() < 2
            || groups.keySet().stream()
                .map(Group::shardId)
                .anyMatch(session.getRouter()::isShardUnavailable)
        ? Map.of()
        : groups;
  }
}
