package io.intervalkv.transport.routing;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.runtime.FlowControlSettings;

/** What the latest reply of one endpoint has reported about its load. */
public final class EndpointLoad {
  /** A session that sends nothing gets no reply, so the threshold falls by one in this time. */
  private static final long DECAY_NANOS =
      FlowControlSettings.DEFAULT.maxBackoffNanos() / Priorities.SCALE;

  private int admissionThreshold;
  private boolean hasLargeBacklog;
  private long reportNanos;

  void recordReply(ReplyFrame frame, long nowNanos) {
    admissionThreshold = frame.admissionThreshold();
    hasLargeBacklog = frame.hasLargeBacklog();
    reportNanos = nowNanos;
  }

  public int getAdmissionThreshold(long nowNanos) {
    return admissionThreshold == 0
        ? 0
        : (int) Math.max(0, admissionThreshold - (nowNanos - reportNanos) / DECAY_NANOS);
  }

  /** See {@link ReplyFrame#hasLargeBacklog}. */
  public boolean hasLargeBacklog() {
    return hasLargeBacklog;
  }
}
