package io.intervalkv.bench.measurement;

import io.intervalkv.transport.diagnostics.Stage;
import io.intervalkv.transport.diagnostics.StageDurations;
import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The stages of sampled commits or requests, summed in buckets of similar latency, so that the
 * budgets of several processes can be added. Not thread-safe.
 */
public final class LatencyBudget {
  /** The ratio between the bounds of a bucket. */
  private static final double BUCKET_RATIO = 1.05;

  private static final int REPORTED_NODE_COUNT = 5;

  /**
   * The means of the samples between two percentiles.
   *
   * @param stageMillis by the name of the stage, in the order of a request's path
   * @param nodeShares by node id, the share of the samples that waited longest for that node; only
   *     the highest ones, in descending order
   */
  public record Summary(
      long sampleCount,
      double totalMillis,
      Map<String, Double> stageMillis,
      Map<Integer, Double> nodeShares) {}

  private static final class Bucket {
    private final StageDurations durations = new StageDurations();
    private final Map<Integer, Double> countsByNodeId = new TreeMap<>();
    private double generatorNanos;
    private double sampleCount;

    void addBucket(Bucket other, double factor) {
      durations.addDurations(other.durations, factor);
      other.countsByNodeId.forEach(
          (nodeId, count) -> countsByNodeId.merge(nodeId, count * factor, Double::sum));
      generatorNanos += other.generatorNanos * factor;
      sampleCount += other.sampleCount * factor;
    }
  }

  private final TreeMap<Integer, Bucket> buckets = new TreeMap<>();

  /**
   * @param generatorNanos the time that the sample has spent in the load generator
   */
  void addSample(TransactionTrace.Budget sample, long generatorNanos) {
    long totalNanos = sample.durations().sumNanos() + generatorNanos;
    Bucket bucket = getBucket((int) (Math.log1p((double) totalNanos) / Math.log(BUCKET_RATIO)));
    bucket.durations.addDurations(sample.durations(), 1);
    bucket.countsByNodeId.merge(sample.slowestNodeId(), 1.0, Double::sum);
    bucket.generatorNanos += (double) generatorNanos;
    bucket.sampleCount++;
  }

  void addBudget(LatencyBudget other) {
    other.buckets.forEach((index, bucket) -> getBucket(index).addBucket(bucket, 1));
  }

  private Bucket getBucket(int index) {
    return buckets.computeIfAbsent(index, _ -> new Bucket());
  }

  /** Summarizes the tenth of the samples around the median. */
  public Summary summarizeMedian() {
    return summarizeRange(0.45, 0.55);
  }

  /** Summarizes the slowest 1%. */
  public Summary summarizeTail() {
    return summarizeRange(0.99, 1);
  }

  private Summary summarizeRange(double minQuantile, double maxQuantile) {
    double totalCount = buckets.values().stream().mapToDouble(bucket -> bucket.sampleCount).sum();
    Bucket sum = new Bucket();
    double rank = 0;
    for (Bucket bucket : buckets.values()) {
      double includedCount =
          Math.min(rank + bucket.sampleCount, maxQuantile * totalCount)
              - Math.max(rank, minQuantile * totalCount);
      if (includedCount > 0) {
        sum.addBucket(bucket, includedCount / bucket.sampleCount);
      }
      rank += bucket.sampleCount;
    }
    double millisPerNano = totalCount == 0 ? 0 : 1e-6 / sum.sampleCount;
    Map<String, Double> stageMillis = new LinkedHashMap<>();
    stageMillis.put("generator", roundValue(sum.generatorNanos * millisPerNano));
    for (Stage stage : Stage.values()) {
      stageMillis.put(
          stage.name().toLowerCase(Locale.ROOT),
          roundValue((double) sum.durations.getNanos(stage) * millisPerNano));
    }
    Map<Integer, Double> nodeShares = new LinkedHashMap<>();
    sum.countsByNodeId.entrySet().stream()
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .limit(REPORTED_NODE_COUNT)
        .forEach(
            entry ->
                nodeShares.put(entry.getKey(), roundValue(entry.getValue() / sum.sampleCount)));
    return new Summary(
        Math.round(sum.sampleCount),
        roundValue(((double) sum.durations.sumNanos() + sum.generatorNanos) * millisPerNano),
        stageMillis,
        nodeShares);
  }

  private static double roundValue(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
