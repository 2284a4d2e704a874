package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import java.util.concurrent.TimeUnit;

/**
 * Detects a connection that leads to a replaced machine: other replicas keep naming its endpoint as
 * their leader, but it answers no request as one.
 */
final class LeaderContradiction {
  /** Longer than an election, and than the interval between two search rounds. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean hasHint;
  private long firstHintNanos;
  private long lastHintNanos;

  /** Records that another replica has named the endpoint as its leader. */
  void recordHint(long nowNanos) {
    if (!hasHint || nowNanos - lastHintNanos > PERIOD_NANOS) {
      firstHintNanos = nowNanos;
    }
    hasHint = true;
    lastHintNanos = nowNanos;
  }

  /** Records a reply of the endpoint, and returns whether its connection must be reopened. */
  boolean recordReply(Reply reply) {
    if (!hasHint || reply instanceof Reply.StatusReply || reply instanceof Reply.MapReply) {
      return false;
    }
    boolean isFailure = reply instanceof Reply.Failure;
    boolean isContradicted =
        reply instanceof Reply.Failure failure
            && (failure.code() == ErrorCode.NOT_LEADER || failure.code() == ErrorCode.WRONG_SHARD)
            && lastHintNanos - firstHintNanos > PERIOD_NANOS;
    hasHint = isFailure && !isContradicted;
    return isContradicted;
  }
}
