package io.intervalkv.server.runtime;

import io.intervalkv.server.peer.MachineRestoredException;
import io.intervalkv.server.peer.PauseDetector;

/** Decides whether a thread of a node may handle its next input, task or timer. Thread-safe. */
final class TaskGuard {
  private final StopSignal stopSignal;
  private final PauseDetector pauseDetector;

  TaskGuard(StopSignal stopSignal, PauseDetector pauseDetector) {
    this.stopSignal = stopSignal;
    this.pauseDetector = pauseDetector;
  }

  /** Returns false once the node is stopping. Stops it after a long pause of the process. */
  boolean admitTask() {
    if (stopSignal.isStopping()) {
      return false;
    }
    try {
      pauseDetector.verifyNoPause();
      return true;
    } catch (MachineRestoredException exception) {
      reportFailure(exception);
      return false;
    }
  }

  void reportFailure(Throwable error) {
    stopSignal.reportFailure(error);
  }
}
