package io.intervalkv.client.internal.attempt;

import io.intervalkv.client.internal.read.ReadScope;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.IntentClaim.ReadMode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.List;

/**
 * Queues for the intent of a hot key, without reading it. All reads of the attempt then overlap the
 * commit of the previous owner. A read of the hot key would wait for that commit first, and so
 * nearly double the time for which the attempt holds the key.
 */
final class GrantRequest extends ReadScope.ShardRead {
  private final KeyEntry entry;
  private final Runnable grantHandler;

  GrantRequest(ReadScope scope, KeyEntry entry, Runnable grantHandler) {
    super(scope, scope.session.findShardId(entry.key));
    this.entry = entry;
    this.grantHandler = grantHandler;
  }

  void sendClaim(IntentSet intents) {
    IntentClaim claim =
        intents.createClaim(
            shardId, List.of(entry), /* isLongWait= */ true, ReadMode.NEVER, scope.deadlineNanos);
    sendRequest(
        new Request.Read(
            scope.getSessionVersion(),
            Request.Read.LATEST,
            List.of(entry.key),
            claim,
            1,
            scope.options.tag()));
  }

  @Override
  protected boolean acceptReply(Reply reply) {
    if (!(reply instanceof Reply.ReadReply)) {
      return false;
    }
    grantHandler.run();
    return true;
  }
}
