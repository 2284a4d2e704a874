package io.intervalkv.bench.documents;

import static io.intervalkv.protocol.ArgumentChecks.checkRange;

import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.protocol.Limits;

/**
 * The validated flags of one run. Error messages name the flags.
 *
 * @param datasetIndex runs with different indexes share no key
 * @param valueBytes the size of every document, or 0 for 1 KiB to 1 MiB
 * @param rate reads plus updates per second
 */
public record DocumentSettings(
    ClusterSelection cluster,
    int datasetIndex,
    int keyCount,
    int valueBytes,
    boolean isDataReused,
    int rate,
    int updatePercent,
    int sessionCount,
    long seed,
    int warmupSeconds,
    int seconds) {
  public DocumentSettings {
    checkRange("--dataset", datasetIndex, 0, Short.MAX_VALUE);
    checkRange("--keys", keyCount, 1, 100_000_000);
    if (valueBytes != DocumentFormat.PARETO_SIZES) {
      checkRange("--value-bytes", valueBytes, DocumentFormat.HEADER_BYTES, Limits.MAX_VALUE_BYTES);
    }
    checkRange("--rate", rate, 1, BenchmarkSettings.MAX_RATE);
    checkRange("--update-percent", updatePercent, 0, 100);
    checkRange("--sessions", sessionCount, 1, 256);
    BenchmarkSettings.checkDurations(warmupSeconds, seconds);
  }
}
