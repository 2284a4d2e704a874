package io.intervalkv.localcluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/** The JVM options for the heap of a child process. See journal/garbage-collector.md. */
public record HeapOptions(List<String> options) {
  /** A smaller heap would have less young generation than a growing one. */
  private static final long MIN_INITIAL_MEBIBYTES = 512;

  /** Returns a heap that maps its pages on demand. */
  public static HeapOptions createGrowing(long maxMebibytes) {
    return new HeapOptions(JavaCommand.readOptions("growing-heap.options"))
        .addOptions("-Xmx" + maxMebibytes + "m");
  }

  /**
   * Returns a heap that is mapped at startup, as that of the {@code server} command, so that no
   * pause includes page faults.
   */
  public static HeapOptions createPretouched(long mebibytes) {
    return new HeapOptions(JavaCommand.readOptions("pretouched-heap.options"))
        .addOptions("-Xmx" + mebibytes + "m");
  }

  /**
   * Returns a heap that maps {@code initialMebibytes} at startup, and more only as its live data
   * grows.
   */
  static HeapOptions createPartlyPretouched(long initialMebibytes, long maxMebibytes) {
    if (initialMebibytes < MIN_INITIAL_MEBIBYTES) {
      return createGrowing(maxMebibytes);
    }
    // Unlike -Xms, a percentage yields to a lower -Xmx in INTERVALKV_JAVA_OPTIONS.
    double percentage = 100.0 * initialMebibytes / getMachineMebibytes();
    // With the default GCTimeRatio, long pauses make G1 expand the heap.
    return createPretouched(maxMebibytes)
        .addOptions("-XX:InitialRAMPercentage=" + percentage, "-XX:GCTimeRatio=1");
  }

  /**
   * A pause waits for each of its threads to get a core, which the other nodes of a machine keep
   * busy.
   */
  public HeapOptions withCollectorThreads(int threadCount) {
    return addOptions("-XX:ParallelGCThreads=" + threadCount);
  }

  static long getMachineMebibytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  private HeapOptions addOptions(String... addedOptions) {
    return new HeapOptions(Stream.concat(options.stream(), Stream.of(addedOptions)).toList());
  }
}
