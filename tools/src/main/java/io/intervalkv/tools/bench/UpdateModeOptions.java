package io.intervalkv.tools.bench;

import io.intervalkv.bench.workload.UpdateMode;
import picocli.CommandLine.Option;

/** The flags that select how a workload updates its keys. */
final class UpdateModeOptions {
  @Option(names = "--no-hints", description = "Use plain reads instead of reads for update.")
  boolean hasNoHints;

  @Option(
      names = "--counters",
      description = "Add to bounded counters instead of rewriting records.")
  boolean hasCounters;

  UpdateMode getUpdateMode() {
    if (hasCounters && hasNoHints) {
      throw new IllegalArgumentException(
          "--no-hints cannot be used with --counters, which are not read");
    }
    if (hasCounters) {
      return UpdateMode.COUNTER_ADD;
    }
    return hasNoHints ? UpdateMode.PLAIN_READ : UpdateMode.READ_FOR_UPDATE;
  }
}
