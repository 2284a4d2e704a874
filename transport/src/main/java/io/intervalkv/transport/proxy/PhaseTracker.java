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

  private final EventLoop loop;
  private final List<Phase> phases = new ArrayList<>(4);
  private @Nullable Phase openPhase;

  PhaseTracker(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * @param requestId 0 for a request without a reply
   */
  void addRequest(long requestId) {
    if (requestId == 0) {
      return;
    }
    Phase earlierPhase = findPhase(requestId);
    if (earlierPhase != null) {
      // The session searches for a leader, and needs the first reply to any copy.
      earlierPhase.isMerged = false;
      return;
    }
    if (openPhase == null) {
      if (phases.size() == MAX_PHASE_COUNT) {
        phases.remove(0);
      }
      loop.execute(() -> openPhase = null);
      openPhase = new Phase();
      phases.add(openPhase);
    }
    openPhase.addId(requestId);
  }

  /** Returns whether the reply should wait for others of its phase. */
  boolean addReply(long requestId) {
    Phase phase = findPhase(requestId);
    if (phase == null) {
      return false;
    }
    phase.removeId(requestId);
    if (phase.pendingCount == 0) {
      phases.remove(phase);
    }
    return phase.isMerged && phase.pendingCount > 0;
  }

  private @Nullable Phase findPhase(long requestId) {
    for (Phase phase : phases) {
      if (phase.findIndex(requestId) >= 0) {
        return phase;
      }
    }
    return null;
  }

  private static final class Phase {
    private final long[] pendingIds = new long[MAX_REQUEST_COUNT];
    private int pendingCount;
    private long maxId;
    private boolean isMerged = true;

    void addId(long requestId) {
      if (pendingCount == MAX_REQUEST_COUNT) {
        isMerged = false;
      } else {
        pendingIds[pendingCount++] = requestId;
        maxId = Math.max(maxId, requestId);
      }
    }

    void removeId(long requestId) {
      int index = findIndex(requestId);
      pendingIds[index] = pendingIds[--pendingCount];
    }

    int findIndex(long requestId) {
      int index = requestId > maxId ? -1 : pendingCount - 1;
      while (index >= 0 && pendingIds[index] != requestId) {
        index--;
      }
      return index;
    }
  }
}
