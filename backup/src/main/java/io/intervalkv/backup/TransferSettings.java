package io.intervalkv.backup;

import io.intervalkv.protocol.ArgumentChecks;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings that backup, restore, export and import share.
 *
 * @param parallelism the maximum number of concurrent requests
 * @param maxRowsPerSecond null selects a default that is proportional to the node count
 * @param maxMibPerSecond of keys and values; null selects a default in the same way
 * @param isResumeAllowed whether to continue an interrupted run; otherwise its progress is an error
 * @param retryTimeout how long one request is repeated while its shard is unavailable
 * @param log receives progress and warnings, on any thread
 * @param machine only a backup or a restore can have several; the rates are those of all together
 */
public record TransferSettings(
    int parallelism,
    @Nullable Double maxRowsPerSecond,
    @Nullable Double maxMibPerSecond,
    boolean isResumeAllowed,
    Duration retryTimeout,
    Consumer<String> log,
    MachineShare machine) {
  private static final int MAX_PARALLELISM = 64;

  public TransferSettings {
    ArgumentChecks.checkRange("--parallelism", parallelism, 1, MAX_PARALLELISM);
    checkRate("--max-rows-per-second", maxRowsPerSecond);
    checkRate("--max-mib-per-second", maxMibPerSecond);
    if (retryTimeout.isNegative()) {
      throw new IllegalArgumentException("--retry-seconds must not be negative");
    }
  }

  /** Creates the settings of an operation on one machine. */
  public TransferSettings(
      int parallelism,
      @Nullable Double maxRowsPerSecond,
      @Nullable Double maxMibPerSecond,
      boolean isResumeAllowed,
      Duration retryTimeout,
      Consumer<String> log) {
    this(
        parallelism,
        maxRowsPerSecond,
        maxMibPerSecond,
        isResumeAllowed,
        retryTimeout,
        log,
        MachineShare.SINGLE);
  }

  public TransferSettings withMachine(MachineShare newMachine) {
    return new TransferSettings(
        parallelism,
        maxRowsPerSecond,
        maxMibPerSecond,
        isResumeAllowed,
        retryTimeout,
        log,
        newMachine);
  }

  TransferSettings withResumeAllowed() {
    return new TransferSettings(
        parallelism, maxRowsPerSecond, maxMibPerSecond, true, retryTimeout, log, machine);
  }

  private static void checkRate(String flag, @Nullable Double rate) {
    if (rate != null && !(rate >= 0.001)) {
      throw new IllegalArgumentException(flag + " is " + rate + ", but must be at least 0.001");
    }
  }
}
