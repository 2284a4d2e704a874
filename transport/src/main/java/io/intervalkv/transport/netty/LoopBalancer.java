package io.intervalkv.transport.netty;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the loops of a node on as few threads as its load allows. Loops join another worker after
 * seconds of low load, and return to their own ones within about 50 ms of a high load, or when they
 * announce it. Thread-safe. See journal/shared-threads.md.
 */
final class LoopBalancer {
  /** Two workers merge if the sum of their utilizations is below this. */
  static final double MAX_MERGED_UTILIZATION = 0.65;

  /** Not above the utilization at which a node gives up leaderships. */
  static final double MIN_SPLIT_UTILIZATION = 0.7;

  private final List<LoopWorker> workers = new ArrayList<>();
  private volatile boolean isEnabled;

  void enable() {
    isEnabled = true;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  synchronized void addWorker(LoopWorker worker) {
    workers.add(worker);
  }

  /**
   * Returns the worker that must run the {@code loopCount} loops of {@code source} from now on, or
   * null if each must return to its own. Called by {@code source}.
   */
  synchronized @Nullable LoopWorker selectWorker(LoopWorker source, int loopCount) {
    if (loopCount > 1 && source.load.getRecentUtilization() > MIN_SPLIT_UTILIZATION) {
      return null;
    }
    double utilization = source.load.getPeakUtilization();
    for (LoopWorker target : workers.subList(0, workers.indexOf(source))) {
      if (target.load.getPeakUtilization() + utilization < MAX_MERGED_UTILIZATION) {
        target.load.addUtilization(utilization);
        source.load.discardSamples();
        return target;
      }
    }
    return source;
  }
}
