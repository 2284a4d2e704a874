package io.intervalkv.transport.routing;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.flow.ThresholdSource;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/** What the latest reply of one endpoint has reported about its load. */
public final class EndpointLoad {
  /** A session that sends nothing gets no reply, so the threshold falls by one in this time. */
  private static final long DECAY_NANOS =
      FlowControlSettings.DEFAULT.maxBackoffNanos() / Priorities.SCALE;

  /**
   * An inherited threshold falls this many times faster while the endpoint replies, because the
   * predecessor may have been slow, and not overloaded.
   */
  private static final int INHERITED_DECAY_FACTOR = 8;

  private int admissionThreshold;
  private boolean hasLargeBacklog;
  private long reportNanos;

  /** The time at which the inherited threshold has fallen to 0. */
  private long inheritedEndNanos;

  private long inheritanceNanos;

  void recordReply(ReplyFrame frame, long nowNanos) {
    admissionThreshold = frame.admissionThreshold();
    hasLargeBacklog = frame.hasLargeBacklog();
    inheritedEndNanos -=
        INHERITED_DECAY_FACTOR
            * Math.min(nowNanos - reportNanos, FlowControlSettings.DEFAULT.sampleIntervalNanos());
    reportNanos = nowNanos;
    if (nowNanos - inheritanceNanos > FlowControlSettings.DEFAULT.maxBackoffNanos()) {
      inheritedEndNanos = 0; // The endpoint has had the time to measure the new load.
    }
  }

  /**
   * The load moves with a leadership, and would flood the successor before it has a threshold. A
   * stall does not.
   */
  void inheritThreshold(EndpointLoad predecessor, long nowNanos) {
    if (predecessor.getThresholdSource() == ThresholdSource.STALL) {
      return;
    }
    inheritanceNanos = nowNanos;
    inheritedEndNanos = nowNanos + predecessor.getAdmissionThreshold(nowNanos) * DECAY_NANOS;
  }

  public int getAdmissionThreshold(long nowNanos) {
    long endNanos = Math.max(inheritedEndNanos, reportNanos + admissionThreshold * DECAY_NANOS);
    return endNanos <= nowNanos ? 0 : (int) ((endNanos - nowNanos - 1) / DECAY_NANOS) + 1;
  }

  public ThresholdSource getThresholdSource() {
    return ThresholdSource.decodeSource(admissionThreshold);
  }

  /** See {@link ReplyFrame#hasLargeBacklog}. */
  public boolean hasLargeBacklog() {
    return hasLargeBacklog;
  }
}
