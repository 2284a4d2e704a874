package io.intervalkv.transport.diagnostics;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides the latency of one transaction into stages. Of concurrent requests, only the one that was
 * answered last counts, because the transaction has waited for it. Thread-safe.
 */
public final class TransactionTrace {
  /** Stands for each transaction that is not sampled, and records nothing. */
  public static final TransactionTrace NONE = new TransactionTrace(null, 0);

  /** One transaction in 32 is sampled. See journal/latency-budget.md for the cost. */
  private static final int SAMPLING_BIT_COUNT = 5;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /**
   * The stages of a commit call or of a transaction.
   *
   * @param slowestNodeId the node that answered the longest of the counted requests, or 0
   */
  public record Budget(StageDurations durations, int slowestNodeId) {}

  /**
   * A finished request.
   *
   * @param durations from {@code startNanos} until the reply; null if the reply had no trace
   * @param reportSender sends a trace to the same node
   */
  public record Request(
      long startNanos,
      int nodeId,
      @Nullable StageDurations durations,
      Consumer<Trace> reportSender) {}

  private final @Nullable EventLoop loop;
  private final Accumulator transaction = new Accumulator();
  private @Nullable Accumulator commit;
  private @Nullable Budget lastCommit;
  private Stage stage = Stage.SESSION_QUEUE;
  private long stageStartNanos;

  /** Counted when the next stage starts, unless a later reply has replaced it. */
  private @Nullable Request lastRequest;

  private long lastReplyNanos;
  private Consumer<Trace> reportSender = trace -> {};

  private TransactionTrace(@Nullable EventLoop loop, long startNanos) {
    this.loop = loop;
    this.stageStartNanos = startNanos;
  }

  /** Selects by a hash of the time, because the loop's random source is confined to its thread. */
  public static TransactionTrace sampleTransaction(EventLoop loop, long startNanos) {
    return (startNanos * HASH_MULTIPLIER) >>> (Long.SIZE - SAMPLING_BIT_COUNT) == 0
        ? new TransactionTrace(loop, startNanos)
        : NONE;
  }

  public boolean isSampled() {
    return loop != null;
  }

  /** Attributes the time from now on to {@code newStage}. */
  public void startStage(Stage newStage) {
    if (isSampled()) {
      changeStage(newStage, getNanos());
    }
  }

  /** Reports the start of a commit call. */
  public void startCommit() {
    if (isSampled()) {
      synchronized (this) {
        changeStage(Stage.SESSION_QUEUE, getNanos());
        commit = new Accumulator();
      }
    }
  }

  /** Reports the result of an attempt. Must be called on the loop. */
  public void finishAttempt(boolean isCommitted) {
    if (isSampled()) {
      synchronized (this) {
        changeStage(isCommitted ? Stage.APPLICATION : Stage.BACKOFF, getNanos());
        lastCommit = commit == null ? null : commit.createBudget();
        commit = null;
        if (isCommitted && lastCommit != null) {
          reportSender.accept(new Trace(Trace.Span.COMMIT, 0, lastCommit.durations()));
          reportSender.accept(
              new Trace(Trace.Span.TRANSACTION, 0, transaction.durations.copyDurations()));
        }
      }
    }
  }

  /** Reports the reply to a request of a sampled transaction. */
  public synchronized void addRequest(Request request, long replyNanos) {
    if (lastRequest != null && request.startNanos() >= lastReplyNanos) {
      changeStage(Stage.SESSION_QUEUE, lastReplyNanos);
    }
    lastRequest = request;
    lastReplyNanos = replyNanos;
    reportSender = request.reportSender();
  }

  /** Returns the stages of the last attempt's commit call, or null if it had none. */
  public synchronized @Nullable Budget getLastCommit() {
    return lastCommit;
  }

  /** Returns the stages of a sampled transaction until now. */
  public synchronized Budget createBudget() {
    changeStage(stage, getNanos());
    return transaction.createBudget();
  }

  private synchronized void changeStage(Stage newStage, long nowNanos) {
    if (lastRequest != null) {
      countRequest(lastRequest);
      lastRequest = null;
      stage = commit == null ? Stage.APPLICATION : Stage.ACKNOWLEDGEMENT;
    }
    endStage(nowNanos);
    stage = newStage;
  }

  /** A request that began before the present stage counts in proportion to its remainder. */
  private void countRequest(Request request) {
    endStage(request.startNanos());
    long requestNanos = lastReplyNanos - request.startNanos();
    StageDurations durations = request.durations();
    if (durations == null || !durations.isWithinRange(-requestNanos, requestNanos)) {
      durations = new StageDurations();
      durations.addNanos(Stage.UNTRACED, requestNanos);
    } else {
      durations = durations.copyDurations();
    }
    long remainingNanos = lastReplyNanos - stageStartNanos;
    if (remainingNanos > 0) {
      transaction.addRequest(durations, remainingNanos, request.nodeId());
      if (commit != null) {
        commit.addRequest(durations, remainingNanos, request.nodeId());
      }
      stageStartNanos = lastReplyNanos;
    }
  }

  private void endStage(long endNanos) {
    long durationNanos = Math.max(0, endNanos - stageStartNanos);
    transaction.durations.addNanos(stage, durationNanos);
    if (commit != null) {
      commit.durations.addNanos(stage, durationNanos);
    }
    stageStartNanos += durationNanos;
  }

  private long getNanos() {
    return Objects.requireNonNull(loop).getMonotonicNanos();
  }

  private static final class Accumulator {
    private final StageDurations durations = new StageDurations();
    private long maxRequestNanos;
    private int slowestNodeId;

    void addRequest(StageDurations request, long countedNanos, int nodeId) {
      durations.addDurations(request, (double) countedNanos / Math.max(1, request.sumNanos()));
      if (countedNanos > maxRequestNanos) {
        maxRequestNanos = countedNanos;
        slowestNodeId = nodeId;
      }
    }

    Budget createBudget() {
      return new Budget(durations.copyDurations(), slowestNodeId);
    }
  }
}
