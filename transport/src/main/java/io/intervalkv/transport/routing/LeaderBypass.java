package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks a leader that its followers reach, but this client or node does not. A follower relays the
 * requests meanwhile. An election would let one client with a broken link disturb all others.
 */
final class LeaderBypass {
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The probe queues behind the pending requests, which a relay would send to the leader again. */
  private static final long NANOS_PER_PENDING_REQUEST = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MAX_BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final RequestFrame PROBE =
      new RequestFrame(RequestFrame.PROBE_ID, 0, 0, new Request.GetClusterMap());

  private @Nullable RequestChannel unreachableLeader;
  private @Nullable RequestChannel probedLeader;
  private long firstProbeNanos;
  private long lastProbeNanos;

  /** Returns whether requests for {@code leader}, which a follower has named, must be relayed. */
  boolean startIfUnreachable(
      RequestChannel leader, long expectedDelayNanos, int pendingCount, long nowNanos) {
    long unansweredNanos = leader.getUnansweredNanos(nowNanos);
    long timeoutNanos =
        Math.max(MIN_SILENCE_NANOS, expectedDelayNanos)
            + Math.min(pendingCount * NANOS_PER_PENDING_REQUEST, MAX_BACKLOG_DELAY_NANOS);
    if (unansweredNanos <= timeoutNanos) {
      return false;
    }
    // The leader may only be waiting for a held key. Then it answers the probe at once.
    if (leader != probedLeader || nowNanos - firstProbeNanos > unansweredNanos) {
      probedLeader = leader;
      firstProbeNanos = nowNanos;
      sendProbe(leader, nowNanos);
    }
    if (nowNanos - firstProbeNanos <= timeoutNanos) {
      return false;
    }
    unreachableLeader = leader;
    return true;
  }

  private void sendProbe(RequestChannel leader, long nowNanos) {
    lastProbeNanos = nowNanos;
    leader.trySend(PROBE, nowNanos);
  }

  void stopRelaying() {
    unreachableLeader = null;
  }

  /** Returns the value for {@link RequestFrame#unreachableEndpoint}, and probes that endpoint. */
  int probeUnreachableEndpoint(long nowNanos) {
    RequestChannel leader = unreachableLeader;
    if (leader == null || leader.isDisabled() || leader.getUnansweredNanos(nowNanos) == 0) {
      stopRelaying();
      return Endpoints.NONE;
    }
    if (nowNanos - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      sendProbe(leader, nowNanos);
    }
    return leader.getEndpoint();
  }
}
