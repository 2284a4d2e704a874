package io.intervalkv.client.internal.commit;

import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.client.internal.attempt.IntentSet;
import io.intervalkv.client.internal.attempt.KeyEntry;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Claims the keys that a protected attempt modifies without reading them. A prepare waits for one
 * key at a time, so younger transactions could otherwise keep taking its other keys. Intents are
 * advisory, so a refusal does not fail the attempt. Confined to the event loop.
 */
final class BlindWriteClaims implements ShardRequester.ReplyHandler {
  private final Runnable continuation;
  private int pendingCount;

  private BlindWriteClaims(int pendingCount, Runnable continuation) {
    this.pendingCount = pendingCount;
    this.continuation = continuation;
  }

  /** Runs {@code continuation} after the replies, or at once if there is nothing to claim. */
  static void claimKeys(AttemptState attempt, long deadlineNanos, Runnable continuation) {
    Map<Integer, List<KeyEntry>> overwrites = findBlindWrites(attempt, /* isOverwrite= */ true);
    Map<Integer, List<KeyEntry>> adds = findBlindWrites(attempt, /* isOverwrite= */ false);
    if (overwrites.isEmpty() && adds.isEmpty()) {
      continuation.run();
      return;
    }
    var claims = new BlindWriteClaims(overwrites.size() + adds.size(), continuation);
    IntentSet intents = attempt.intents;
    overwrites.forEach(
        (shardId, entries) -> {
          IntentClaim claim =
              intents.createClaim(
                  shardId, entries, /* isLongWait= */ false, ReadMode.NEVER, deadlineNanos);
          claims.sendClaim(attempt, shardId, entries, claim, deadlineNanos);
        });
    adds.forEach(
        (shardId, entries) -> {
          IntentClaim claim = intents.createAddClaim(shardId, entries.size());
          claims.sendClaim(attempt, shardId, entries, claim, deadlineNanos);
        });
  }

  private void sendClaim(
      AttemptState attempt,
      int shardId,
      List<KeyEntry> entries,
      IntentClaim claim,
      long deadlineNanos) {
    List<Key> keys = entries.stream().map(entry -> entry.key).sorted().toList();
    TransactionTag tag = attempt.context.getOptions().tag();
    Request request = new Request.Read(0, Request.Read.LATEST, keys, claim, keys.size(), tag);
    attempt.session.getRouter().sendRequest(shardId, request, deadlineNanos, this);
  }

  private static Map<Integer, List<KeyEntry>> findBlindWrites(
      AttemptState attempt, boolean isOverwrite) {
    Session session = attempt.session;
    if (!attempt.intents.shouldClaimRanges() || session.isClosed()) {
      return Map.of();
    }
    Map<Integer, List<KeyEntry>> entriesByShardId = new TreeMap<>();
    int entryCount = 0;
    for (KeyEntry entry : attempt.accesses.getEntries()) {
      if (entry.write != null && !entry.isRequested) {
        entryCount++;
        if (entry.write.isOverwrite() == isOverwrite) {
          int shardId = session.findShardId(entry.key);
          entriesByShardId.computeIfAbsent(shardId, ignored -> new ArrayList<>()).add(entry);
        }
      }
    }
    // The prepare of a single key keeps its turn, and that for an unavailable shard is never sent.
    return entryCount < 2
            || entriesByShardId.keySet().stream().anyMatch(session.getRouter()::isShardUnavailable)
        ? Map.of()
        : entriesByShardId;
  }

  @Override
  public void handleReply(Reply reply) {
    finishRequest();
  }

  @Override
  public void handleTimeout(String lastError) {
    finishRequest();
  }

  private void finishRequest() {
    if (--pendingCount == 0) {
      continuation.run();
    }
  }
}
