package io.intervalkv.tools;

import io.intervalkv.cli.ExitCode;
import io.intervalkv.simulation.SimulationReport;
import io.intervalkv.simulation.SimulationResult;
import io.intervalkv.simulation.SimulationRunner;
import io.intervalkv.simulation.scale.ScaleResult;
import io.intervalkv.simulation.scale.ScaleSimulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    sortOptions = false,
    description =
        "Run seeded simulations of a cluster under faults, on all cores, and check every guarantee.")
final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--seed", required = true, paramLabel = "S", description = "The first seed.")
  long firstSeed;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of consecutive seeds. Default: 1.")
  long seedCount = 1;

  @Option(
      names = "--trace",
      description = "Print every frame, fault, transaction and log line of one seed.")
  boolean isTraceRequested;

  @Option(
      names = "--scale",
      split = ",",
      paramLabel = "NODES",
      description =
          "Instead of injecting faults, measure the background traffic of clusters with these node counts.")
  List<Integer> nodeCounts = new ArrayList<>();

  @Override
  public Integer call() {
    if (!nodeCounts.isEmpty() && (isTraceRequested || seedCount != 1)) {
      throw new IllegalArgumentException("--scale cannot be combined with --count or --trace");
    }
    if (seedCount < 1 || (isTraceRequested && seedCount > 1)) {
      throw new IllegalArgumentException(
          "--count is " + seedCount + ", but must be at least 1, and exactly 1 with --trace");
    }
    // Injected faults make the nodes log warnings, which have a context only inside a trace.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTraceRequested ? "info" : "off");
    System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    if (!nodeCounts.isEmpty()) {
      System.out.println(ScaleResult.HEADER);
      for (int nodeCount : nodeCounts) {
        System.out.println(ScaleSimulation.measureTraffic(firstSeed, nodeCount).formatRow());
      }
      return ExitCode.SUCCESS;
    }
    SimulationReport report =
        isTraceRequested
            ? SimulationRunner.traceSeed(firstSeed, System.out::println, this::printFailure)
            : SimulationRunner.runSeeds(firstSeed, seedCount, this::printFailure);
    System.out.print(report.formatCoverage());
    System.out.println(report.formatSummary());
    return report.getFailureCount() == 0 ? ExitCode.SUCCESS : ExitCode.VIOLATION;
  }

  private void printFailure(SimulationResult result) {
    Throwable failure = result.failure();
    if (failure != null) {
      System.out.println("seed " + result.seed() + " failed: " + failure.getMessage());
      if (seedCount == 1 && failure.getCause() != null) {
        failure.getCause().printStackTrace(System.out);
      }
    }
  }
}
