package io.intervalkv.gateway;

import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.gateway.v1.Error.Code;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Marks one call as stalled in the {@link CallBudget} while it waits for an unavailable shard, or
 * as long as for a key that an outage holds. Confined to the session's loop.
 */
final class StallTracker {
  private static final Duration MIN_STALLED_TIME = Duration.ofSeconds(1);

  private final SessionLoop session;
  private final CallBudget.Account account;
  private EventLoop.@Nullable Timer timer;

  StallTracker(SessionLoop session, CallBudget.Account account) {
    this.session = session;
    this.account = account;
  }

  /** Reports that the call waits for the cluster. */
  void startWait() {
    if (timer == null) {
      timer = session.loop().schedule(MIN_STALLED_TIME.toNanos(), account::tryStall);
    }
  }

  void endWait() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    account.endStall();
  }

  /** Throws if the shard of {@code key} is unavailable, and no further call may wait for it. */
  void checkAccess(Key key) {
    if (!account.mayHaveOutage()) {
      return;
    }
    int shardId = session.database().getClusterMap().findShardId(key.getHashPosition());
    if (ToolAccess.getAccess(session.database()).isShardUnavailable(shardId)
        && !account.tryStall()) {
      throw new RequestException(
          Code.OVERLOADED, "shard " + shardId + " is unavailable, and too many calls wait for it");
    }
  }
}
