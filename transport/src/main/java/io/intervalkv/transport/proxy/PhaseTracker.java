package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last reply of each phase of one session. A phase is the requests that arrive in one
 * loop iteration. Its sender usually needs all replies, so an earlier write would only cost a
 * wake-up. A wrong guess affects the time of a write and nothing else. Confined to one loop.
 */
final class PhaseTracker {
  /** A larger phase is probably many transactions, which must not wait for each other. */
  static final int MAX_REQUEST_COUNT = 32;

  /** Bounds the phases that never finish, because a reply was lost. */
  static final int MAX_PHASE_COUNT = 16;

  private static final class Phase {
    long firstRequestId;
    long lastRequestId;
    int pendingCount;
  }

  private final EventLoop loop;
  private final List<Phase> phases = new ArrayList<>(4);
  private @Nullable Phase openPhase;
  private long maxRequestId;

  PhaseTracker(EventLoop loop) {
    this.loop = loop;
  }

  /** Ignores a repeated request, and one without a reply. A router's ids start at 1 and grow. */
  void addRequest(long requestId) {
    if (requestId <= maxRequestId) {
      return;
    }
    maxRequestId = requestId;
    if (openPhase == null) {
      Phase phase = new Phase();
      phase.firstRequestId = requestId;
      loop.execute(() -> closePhase(phase));
      openPhase = phase;
    }
    openPhase.lastRequestId = requestId;
    openPhase.pendingCount++;
  }

  /** Returns whether other replies of the same phase are pending. */
  boolean addReply(long requestId) {
    for (int index = 0; index < phases.size(); index++) {
      Phase phase = phases.get(index);
      if (requestId >= phase.firstRequestId && requestId <= phase.lastRequestId) {
        if (--phase.pendingCount == 0) {
          phases.remove(index);
        }
        return phase.pendingCount > 0;
      }
    }
    return false;
  }

  private void closePhase(Phase phase) {
    openPhase = null;
    if (phase.pendingCount <= MAX_REQUEST_COUNT) {
      if (phases.size() == MAX_PHASE_COUNT) {
        phases.remove(0);
      }
      phases.add(phase);
    }
  }
}
