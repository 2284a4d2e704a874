package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.FormatRange;

/**
 * Detects replies in a format below the cluster's active one, which a proxy of the previous release
 * causes. Only a map of at least the reply's epoch shows that no finalization has preceded it. The
 * queries are thread-safe, and the other methods are confined to the router's loop.
 */
public final class ReplyFormatTracker {
  private static final int NO_FORMAT = Integer.MAX_VALUE;

  private long unconfirmedEpoch;
  private volatile int unconfirmedFormatVersion = NO_FORMAT;
  private volatile boolean hasEarlierFormat;

  void recordReply(int formatVersion, long epoch, ClusterMap map) {
    if (formatVersion < FormatRange.SUPPORTED.maxVersion()) {
      unconfirmedEpoch = Math.max(unconfirmedEpoch, epoch);
      compareWithMap(Math.min(unconfirmedFormatVersion, formatVersion), map);
    }
  }

  void recordMap(ClusterMap map) {
    compareWithMap(unconfirmedFormatVersion, map);
  }

  private void compareWithMap(int formatVersion, ClusterMap map) {
    if (formatVersion < map.getFormat().activeVersion()) {
      hasEarlierFormat = true;
    }
    unconfirmedFormatVersion = map.getEpoch() < unconfirmedEpoch ? formatVersion : NO_FORMAT;
  }

  /** Returns whether {@link #hasEarlierFormat} may still become true for a past reply. */
  public boolean hasUnconfirmedFormat() {
    return unconfirmedFormatVersion != NO_FORMAT;
  }

  public boolean hasEarlierFormat() {
    return hasEarlierFormat;
  }
}
