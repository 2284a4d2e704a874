package io.intervalkv.server.request;

import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.server.metrics.LatencyHistogram;
import io.intervalkv.transport.diagnostics.Blocker;
import io.intervalkv.transport.diagnostics.Phase;
import org.jspecify.annotations.Nullable;

/**
 * A request whose latency the {@link RequestTimer} records. Others, such as decisions, need less
 * memory.
 */
final class TimedRequest extends InboundRequest {
  final LatencyHistogram histogram;
  final long arrivalNanos;
  @Nullable TracedRequest traced;
  Phase longestPhase = Phase.QUEUE;
  int longestPhaseMicros = -1;
  @Nullable Blocker longestBlocker;

  /** The time from the arrival to the end of the last phase. */
  private int phaseStartMicros;

  TimedRequest(
      RequestFrame frame,
      int frameBytes,
      int countedBytes,
      ClientConnection connection,
      LatencyHistogram histogram,
      long arrivalNanos) {
    super(frame, frameBytes, countedBytes, connection);
    this.histogram = histogram;
    this.arrivalNanos = arrivalNanos;
    this.traced = connection.takeTrace(frame.requestId());
  }

  @Override
  InboundRequest createSuccessor() {
    TimedRequest successor =
        new TimedRequest(
            getFrame(), getFrameBytes(), countedBytes, getConnection(), histogram, arrivalNanos);
    successor.traced = traced;
    traced = null;
    return successor;
  }

  @Override
  public void endPhase(Phase phase, @Nullable Blocker blocker) {
    super.endPhase(phase, blocker);
    if (traced != null) {
      traced.endPhase(phase);
    }
    long elapsedNanos = getConnection().getMonotonicNanos() - arrivalNanos;
    int elapsedMicros = Math.clamp(elapsedNanos / 1000, 0, Integer.MAX_VALUE);
    if (elapsedMicros - phaseStartMicros > longestPhaseMicros) {
      longestPhaseMicros = elapsedMicros - phaseStartMicros;
      longestPhase = phase;
      longestBlocker = blocker;
    }
    phaseStartMicros = elapsedMicros;
  }
}
