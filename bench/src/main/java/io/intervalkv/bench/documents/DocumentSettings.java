package io.intervalkv.bench.documents;

import static io.intervalkv.protocol.ArgumentChecks.checkRange;

import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.protocol.Limits;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated flags of one run. Error messages name the flags.
 *
 * @param datasetIndex runs with different indexes share no key
 * @param valueBytes the size of every document, or 0 for 1 KiB to 1 MiB
 * @param isFullVerificationRequested null to verify every document only of a small dataset
 * @param rate reads plus updates per second, over all machines
 * @param sessionCount on this machine
 */
public record DocumentSettings(
    ClusterSelection cluster,
    MachineSettings machine,
    int datasetIndex,
    int keyCount,
    int valueBytes,
    boolean isDataReused,
    @Nullable Boolean isFullVerificationRequested,
    int rate,
    int updatePercent,
    int sessionCount,
    long seed,
    int warmupSeconds,
    int seconds) {
  private static final long MAX_SMALL_DATASET_BYTES = 1_000_000_000;

  /** A block of at most this many documents has two groups, and each machine needs one. */
  private static final int MAX_BLOCK_SIZE = 15;

  public DocumentSettings {
    checkRange("--dataset", datasetIndex, 0, Short.MAX_VALUE);
    checkRange(
        "--keys", keyCount, 1 + (machine.machineCount() - 1) / 2 * MAX_BLOCK_SIZE, 100_000_000);
    if (valueBytes != DocumentFormat.PARETO_SIZES) {
      checkRange("--value-bytes", valueBytes, DocumentFormat.HEADER_BYTES, Limits.MAX_VALUE_BYTES);
    }
    checkRange("--rate", rate, machine.machineCount(), BenchmarkSettings.MAX_RATE);
    checkRange("--update-percent", updatePercent, 0, 100);
    checkRange("--sessions", sessionCount, 1, 256);
    BenchmarkSettings.checkDurations(warmupSeconds, seconds);
    cluster.checkMachines(machine);
  }

  Dataset createDataset() {
    return new Dataset(datasetIndex, keyCount, new DocumentFormat(valueBytes));
  }

  boolean isEveryDocumentVerified(Dataset dataset) {
    return Objects.requireNonNullElse(
        isFullVerificationRequested, dataset.getValueBytes() <= MAX_SMALL_DATASET_BYTES);
  }

  /** Returns the flags that must be equal on all machines. */
  Map<String, String> getSharedFlags() {
    Map<String, String> flags = new TreeMap<>();
    flags.put("--dataset", Integer.toString(datasetIndex));
    flags.put("--keys", Integer.toString(keyCount));
    flags.put("--value-bytes", Integer.toString(valueBytes));
    flags.put("--reuse-data", Boolean.toString(isDataReused));
    flags.put("--verify-all", Objects.toString(isFullVerificationRequested, "not set"));
    flags.put("--rate", Integer.toString(rate));
    flags.put("--update-percent", Integer.toString(updatePercent));
    flags.put("--warmup-seconds", Integer.toString(warmupSeconds));
    flags.put("--seconds", Integer.toString(seconds));
    return flags;
  }
}
