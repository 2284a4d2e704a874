package io.intervalkv.simulation.runtime;

/** A check failed, or a simulated process threw an exception. */
public final class SimulationFailure extends RuntimeException {
  public SimulationFailure(String message) {
    super(message);
  }

  public SimulationFailure(String message, Throwable cause) {
    super(message, cause);
  }
}
