package io.intervalkv.client.internal.read;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads any number of keys of one shard. */
public abstract class KeyRead extends ReadScope.ShardRead {
  /** Keeps a request with the largest keys within the frame limit. */
  private static final int MAX_REQUEST_KEY_COUNT =
      Limits.MAX_TRANSACTION_BYTES / Limits.MAX_KEY_BYTES;

  private final long atVersion;
  private List<Key> keys = List.of();
  private int resultCount;
  private long maxReaderVersion;

  public KeyRead(ReadScope scope, int shardId, long atVersion) {
    super(scope, shardId);
    this.atVersion = atVersion;
  }

  /** Receives the result for the key at {@code index}. Returns false to end the read. */
  protected abstract boolean acceptResult(int index, ReadResult result);

  /** Handles a reply that grants intents without results. Returns false if that is invalid. */
  protected boolean acceptGrant() {
    return false;
  }

  /** Returns the {@link Reply.ReadReply#maxReaderVersion} of the latest result. */
  protected final long getMaxReaderVersion() {
    return maxReaderVersion;
  }

  /** Runs after the last result. */
  protected abstract void finishRead();

  /** Reads the non-empty {@code allKeys}, with the intents of the first {@code claimedKeyCount}. */
  public final void startRead(List<Key> allKeys, @Nullable IntentClaim claim, int claimedKeyCount) {
    keys = allKeys;
    sendKeys(claim, claimedKeyCount);
  }

  private void sendKeys(@Nullable IntentClaim claim, int claimedKeyCount) {
    int keyCount =
        Math.min(keys.size() - resultCount, Math.max(claimedKeyCount, MAX_REQUEST_KEY_COUNT));
    List<Key> requestKeys =
        keyCount == keys.size() ? keys : keys.subList(resultCount, resultCount + keyCount);
    sendRequest(
        new Request.Read(
            scope.getSessionVersion(),
            atVersion,
            requestKeys,
            claim,
            claimedKeyCount,
            scope.options.tag(),
            scope.getSilentShardIds()));
  }

  @Override
  protected final boolean acceptReply(Reply reply) {
    if (!(reply instanceof Reply.ReadReply readReply)
        || readReply.results().size() > keys.size() - resultCount) {
      return false;
    }
    if (readReply.results().isEmpty()) {
      return acceptGrant();
    }
    maxReaderVersion = readReply.maxReaderVersion();
    for (ReadResult result : readReply.results()) {
      if (!acceptResult(resultCount++, result)) {
        return true;
      }
    }
    if (resultCount < keys.size()) {
      sendKeys(null, 0); // The first request has acquired all intents.
    } else {
      finishRead();
    }
    return true;
  }
}
