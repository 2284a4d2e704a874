package io.intervalkv.server.metrics;

import io.intervalkv.protocol.AbortReason;

/** Plain counters of one event loop, or their sums for a node. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box the counts.
public final class TransactionMetrics {
  /** From the arrival of a read or a scan to its reply. */
  public final LatencyHistogram reads = new LatencyHistogram();

  /** From the arrival of a prepare request to its reply. */
  public final LatencyHistogram prepares = new LatencyHistogram();

  /** From a vote to its decision. */
  public final LatencyHistogram decisions = new LatencyHistogram();

  public final SampledLatencies sampledCommits = new SampledLatencies(/* slowMillis= */ 50);
  public final SampledLatencies sampledTransactions = new SampledLatencies(/* slowMillis= */ 100);

  public final LoadCounters load = new LoadCounters();

  private final long[] rejectionCounts = new long[AbortReason.values().length];
  private long commitCount;
  private long abortCount;

  /** Only an attempt's home shard calls this, so that the sum over all nodes counts it once. */
  public void countOutcome(boolean isCommitted) {
    if (isCommitted) {
      commitCount++;
    } else {
      abortCount++;
    }
  }

  public void countRejection(AbortReason reason) {
    rejectionCounts[reason.ordinal()]++;
  }

  public void addMetrics(TransactionMetrics other) {
    load.addCounters(other.load);
    reads.addHistogram(other.reads);
    prepares.addHistogram(other.prepares);
    decisions.addHistogram(other.decisions);
    sampledCommits.addLatencies(other.sampledCommits);
    sampledTransactions.addLatencies(other.sampledTransactions);
    for (int index = 0; index < rejectionCounts.length; index++) {
      rejectionCounts[index] += other.rejectionCounts[index];
    }
    commitCount += other.commitCount;
    abortCount += other.abortCount;
  }

  public long getRejectionCount(AbortReason reason) {
    return rejectionCounts[reason.ordinal()];
  }

  public long getCommitCount() {
    return commitCount;
  }

  public long getAbortCount() {
    return abortCount;
  }
}
