package io.intervalkv.transport.netty;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Gives each client socket of a node one write per replication round: the loop that commits a round
 * last writes the replies of all loops. Replies that needed no round share that write. Thread-safe.
 * See journal/shared-threads.md.
 */
final class ReplyRounds {
  private static final long NO_ROUND = Long.MAX_VALUE;

  /** A loop that is further behind is stalled, and is not awaited. */
  private static final int MAX_LAG_ROUND_COUNT = 2;

  /** After this many intervals without a proposal, no further commit is expected. */
  private static final int MAX_IDLE_ROUND_COUNT = 4;

  private final List<Progress> progresses = new CopyOnWriteArrayList<>();
  private final Queue<SocketOutput> waitingOutputs = new ConcurrentLinkedQueue<>();
  private volatile long intervalNanos;
  private volatile long expiryNanos;

  /** The rounds of one loop. Confined to it. */
  final class Progress {
    private volatile long publishedOpenRound = NO_ROUND;

    /** The first round with proposals of which no entry is committed yet. */
    private long openRound = NO_ROUND;

    private long proposedRound;

    /** The latest round of an entry that the present iteration has committed, or 0. */
    private long committedRound;

    void recordProposals(long roundNumber, long nowNanos, long newIntervalNanos) {
      proposedRound = roundNumber;
      openRound = Math.min(openRound, roundNumber);
      intervalNanos = newIntervalNanos;
      expiryNanos = nowNanos + MAX_IDLE_ROUND_COUNT * newIntervalNanos;
    }

    void recordCommit(long roundNumber) {
      committedRound = Math.max(committedRound, roundNumber);
      if (roundNumber >= openRound) {
        openRound = roundNumber < proposedRound ? roundNumber + 1 : NO_ROUND;
      }
    }

    /**
     * Called once the replies of an iteration have reached their outputs. Returns whether they
     * complete a round. Of two loops that commit it at the same time, at least one gets true.
     */
    boolean publishProgress() {
      if (publishedOpenRound != openRound) {
        publishedOpenRound = openRound;
      }
      long roundNumber = committedRound;
      committedRound = 0;
      return roundNumber > 0 && !isAwaited(roundNumber);
    }
  }

  Progress addLoop() {
    Progress progress = new Progress();
    progresses.add(progress);
    return progress;
  }

  private boolean isAwaited(long roundNumber) {
    for (Progress progress : progresses) {
      long openRound = progress.publishedOpenRound;
      if (openRound <= roundNumber && roundNumber - openRound <= MAX_LAG_ROUND_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Returns for how long a reply may wait for the next commit, which is 0 without rounds. */
  long getMaxDelayNanos(long nowNanos) {
    return nowNanos < expiryNanos ? intervalNanos * 3 / 2 : 0;
  }

  void addOutput(SocketOutput output) {
    waitingOutputs.add(output);
  }

  void removeOutputs(Consumer<SocketOutput> consumer) {
    for (SocketOutput output; (output = waitingOutputs.poll()) != null; ) {
      consumer.accept(output);
    }
  }
}
