package io.intervalkv.server.request;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the denials and the administrative requests that reach one loop, with their senders. */
final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each name has its own limit, so that a flood of one hides no denial of another. */
  private static final int MAX_DENIAL_COUNT_PER_NAME = 10;

  /** A gateway can declare any number of names. */
  private static final int MAX_NAME_COUNT = 100;

  private final EventLoop loop;
  private final Map<String, Integer> denialCountsByName = new TreeMap<>();

  AuditLog(EventLoop loop) {
    this.loop = loop;
  }

  void logDenial(RequestOrigin origin, Request request, String reason) {
    if (denialCountsByName.isEmpty()) {
      loop.schedule(INTERVAL_NANOS, this::finishInterval);
    }
    if ((denialCountsByName.size() < MAX_NAME_COUNT
            || denialCountsByName.containsKey(origin.principal()))
        && denialCountsByName.merge(origin.principal(), 1, Integer::sum)
            <= MAX_DENIAL_COUNT_PER_NAME) {
      LOGGER.warn(
          "Denied {} from {}: {}",
          request.getClass().getSimpleName(),
          describeOrigin(origin),
          reason);
    }
  }

  private void finishInterval() {
    denialCountsByName.forEach(
        (name, count) -> {
          if (count > MAX_DENIAL_COUNT_PER_NAME) {
            LOGGER.warn(
                "Denied {} further requests from {}",
                count - MAX_DENIAL_COUNT_PER_NAME,
                AccessList.describeName(name));
          }
        });
    denialCountsByName.clear();
  }

  /** Ignores a request that changes nothing, or that has no certificate. */
  void logAdministration(RequestOrigin origin, RequestFrame frame) {
    String action =
        switch (frame.request()) {
          // This copy only fetches the nonce.
          case Request.Guarded guarded when guarded.nonce() == Request.Guarded.NO_NONCE -> null;
          case Request.SetGrant grant ->
              "the access %s for %s in %s"
                  .formatted(
                      grant.level(),
                      AccessList.describeName(grant.name()),
                      FeedNamespaces.describeNamespace(grant.namespace()));
          case Request.SetRevocation change ->
              "the %s of %s"
                  .formatted(
                      change.isRevoked() ? "revocation" : "readmission",
                      AccessList.describeName(change.name()));
          case Request.SetNodeState change ->
              "the state %s for node %d".formatted(change.state(), change.nodeId());
          case Request.FinalizeUpgrade upgrade -> "the format version " + upgrade.formatVersion();
          case Request.ConfirmDisk confirmation ->
              "the confirmation of the disk"
                  + (confirmation.isDataLossAccepted() ? ", accepting data loss" : "");
          case Request.UpdateFeed feed ->
              "a retention of %d s on shard %d for the feed of %s"
                  .formatted(
                      TimeUnit.MICROSECONDS.toSeconds(feed.retentionMicros()),
                      frame.shardId(),
                      FeedNamespaces.describeNamespace(feed.namespace()));
          case Request.UpdateRestore _ -> "a step of a restore on shard " + frame.shardId();
          default -> null;
        };
    if (action != null && !origin.principal().isEmpty()) {
      LOGGER.info("Request from {}: {}", describeOrigin(origin), action);
    }
  }

  private static String describeOrigin(RequestOrigin origin) {
    return AccessList.describeName(origin.principal()) + " with the role " + origin.role();
  }
}
