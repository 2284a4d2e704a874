package io.intervalkv.client.internal;

import io.intervalkv.transport.routing.CongestionWindow;
import io.intervalkv.transport.routing.ShardCapacity;
import java.util.ArrayList;
import java.util.List;

/** One attempt's share of the window of each endpoint that leads one of its shards. */
final class AdmissionPermit {
  private final List<CongestionWindow> windows;
  final long acquireNanos;
  final long largeBytes;

  /** Succeeds even if a window is full. */
  AdmissionPermit(AdmissionDemand demand, long nowNanos) {
    List<ShardCapacity> shards = demand.shards();
    largeBytes = demand.largeBytes();
    acquireNanos = nowNanos;
    windows = new ArrayList<>(Math.min(shards.size(), 16));
    for (ShardCapacity shard : shards) {
      CongestionWindow window = shard.getWindow();
      if (!windows.contains(window)) {
        windows.add(window);
        window.acquirePermit(nowNanos);
      }
    }
  }

  /** Returns whether any of the windows is limited, so that a waiter may need it. */
  boolean releaseWindows(long nowNanos) {
    boolean isLimited = false;
    for (CongestionWindow window : windows) {
      window.releasePermit(acquireNanos);
      isLimited |= window.isLimited(nowNanos);
    }
    return isLimited;
  }
}
