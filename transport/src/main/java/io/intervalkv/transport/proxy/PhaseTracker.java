package io.intervalkv.transport.proxy;

import io.intervalkv.protocol.runtime.EventLoop;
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

  /** The newest of a list of at most {@link #MAX_PHASE_COUNT}. */
  private @Nullable Phase lastPhase;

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
      loop.execute(() -> openPhase = null);
      openPhase = new Phase(requestId, lastPhase);
      lastPhase = openPhase;
      removeOldestPhaseIfFull(openPhase);
    }
    openPhase.addId(requestId);
  }

  private static void removeOldestPhaseIfFull(Phase newestPhase) {
    Phase phase = newestPhase;
    for (int count = 1; count < MAX_PHASE_COUNT && phase.previous != null; count++) {
      phase = phase.previous;
    }
    phase.previous = null;
  }

  /** Returns whether the reply should wait for others of its phase. */
  boolean addReply(long requestId) {
    Phase phase = findPhase(requestId);
    if (phase == null) {
      return false;
    }
    phase.pendingBits &= ~phase.getBit(requestId);
    if (phase.pendingBits == 0) {
      removePhase(phase);
    }
    return phase.isMerged && phase.pendingBits != 0;
  }

  private void removePhase(Phase removedPhase) {
    if (lastPhase == removedPhase) {
      lastPhase = removedPhase.previous;
    }
    for (Phase phase = lastPhase; phase != null; phase = phase.previous) {
      if (phase.previous == removedPhase) {
        phase.previous = removedPhase.previous;
      }
    }
  }

  private @Nullable Phase findPhase(long requestId) {
    Phase phase = lastPhase;
    while (phase != null && (phase.pendingBits & phase.getBit(requestId)) == 0) {
      phase = phase.previous;
    }
    return phase;
  }

  /** A session assigns ascending ids, so those of a phase fit into one bit set. */
  private static final class Phase {
    private final long firstId;
    private long pendingBits;
    private boolean isMerged = true;
    private @Nullable Phase previous;

    Phase(long firstId, @Nullable Phase previous) {
      this.firstId = firstId;
      this.previous = previous;
    }

    /** Returns 0 if {@code requestId} is outside the range of the set. */
    long getBit(long requestId) {
      long index = requestId - firstId;
      return index >= 0 && index < Long.SIZE ? 1L << index : 0;
    }

    void addId(long requestId) {
      pendingBits |= getBit(requestId);
      isMerged &= Long.bitCount(pendingBits) <= MAX_REQUEST_COUNT;
    }
  }
}
