package io.intervalkv.server.runtime;

import io.intervalkv.server.peer.MachineRestoredException;
import io.intervalkv.server.peer.PauseDetector;

/** Decides whether a thread of a node may handle its next input, task or timer. Thread-safe. */
final class TaskGuard {
  static final long REFUSED = Long.MIN_VALUE;

  private final StopSignal stopSignal;
  private final PauseDetector pauseDetector;

  TaskGuard(StopSignal stopSignal, PauseDetector pauseDetector) {
    this.stopSignal = stopSignal;
    this.pauseDetector = pauseDetector;
  }

  /** Returns false once the node is stopping. Stops it after a long pause of the process. */
  boolean admitTask() {
    return admitTaskWithTime() != REFUSED;
  }

  /** Like {@link #admitTask}, but returns the time of the pause detector, or {@link #REFUSED}. */
  long admitTaskWithTime() {
    if (stopSignal.isStopping()) {
      return REFUSED;
    }
    try {
      return pauseDetector.verifyNoPause();
    } catch (MachineRestoredException exception) {
      reportFailure(exception);
      return REFUSED;
    }
  }

  void reportFailure(Throwable error) {
    stopSignal.reportFailure(error);
  }
}
