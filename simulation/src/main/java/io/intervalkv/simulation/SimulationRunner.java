package io.intervalkv.simulation;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs consecutive seeds in parallel, each on one thread. */
public final class SimulationRunner {
  private SimulationRunner() {}

  /**
   * Runs {@code seedCount} seeds from {@code firstSeed} on all cores.
   *
   * @param resultListener is called after each seed, concurrently
   */
  public static SimulationReport runSeeds(
      long firstSeed, long seedCount, Consumer<SimulationResult> resultListener) {
    SimulationReport report = new SimulationReport();
    AtomicLong nextOffset = new AtomicLong();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long offset = nextOffset.getAndIncrement();
                  offset < seedCount;
                  offset = nextOffset.getAndIncrement()) {
                SimulationResult result = Simulation.runSeed(firstSeed + offset, null);
                report.addResult(result);
                resultListener.accept(result);
              }
            });
    return report;
  }

  /** Runs one seed, and passes a line per event to {@code traceOutput}. */
  public static SimulationReport traceSeed(
      long seed, Consumer<String> traceOutput, Consumer<SimulationResult> resultListener) {
    SimulationResult result = Simulation.runSeed(seed, traceOutput);
    SimulationReport report = new SimulationReport();
    report.addResult(result);
    resultListener.accept(result);
    return report;
  }
}
