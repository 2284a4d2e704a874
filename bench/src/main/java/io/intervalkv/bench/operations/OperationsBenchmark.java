package io.intervalkv.bench.operations;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.bench.verification.Violations;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times each operation, for each value size and through each interface, one call at a time. */
public final class OperationsBenchmark {
  public static final String NAMESPACE = Fixture.NAMESPACE;

  private static final List<Integer> VALUE_SIZES = List.of(256, 1 << 20);

  /**
   * @param launcher the path of {@code bin/intervalkv}; null omits the command line
   * @param seconds divided equally among the cases, like {@code warmupSeconds}
   */
  public record Settings(
      ClusterSelection cluster, @Nullable Path launcher, int warmupSeconds, int seconds) {
    public Settings {
      BenchmarkSettings.checkDurations(warmupSeconds, seconds);
    }
  }

  private record Case(CallInterface callInterface, Operation operation, Fixture fixture) {
    int getValueBytes() {
      return operation.hasValueSize() ? fixture.value.length : 0;
    }
  }

  private final Violations violations = new Violations();
  private long addCount;

  private OperationsBenchmark() {}

  /** Runs the benchmark. It throws if a call fails. */
  public static OperationsResult runBenchmark(Settings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = settings.cluster().startIfTemporary(progress);
        Database database = Database.connect(settings.cluster().getConnectString(cluster));
        GatewayInterface gateway =
            GatewayInterface.start(settings.cluster().getConnectString(cluster))) {
      List<CallInterface> interfaces =
          new ArrayList<>(
              List.of(new BlockingInterface(database), new AsyncInterface(database), gateway));
      if (settings.launcher() != null) {
        interfaces.add(
            new CommandLineInterface(
                settings.launcher(), settings.cluster().getConnectString(cluster)));
      }
      progress.accept(
          "Running for %d s, after a warm-up of %d s"
              .formatted(settings.seconds(), settings.warmupSeconds()));
      return new OperationsBenchmark().runCases(settings, database, interfaces);
    }
  }

  private OperationsResult runCases(
      Settings settings, Database database, List<CallInterface> interfaces)
      throws IOException, InterruptedException {
    List<Fixture> fixtures = VALUE_SIZES.stream().map(size -> new Fixture(database, size)).toList();
    List<Case> cases = new ArrayList<>();
    for (Fixture fixture : fixtures) {
      for (Operation operation : Operation.values()) {
        if (operation.hasValueSize() || fixture.equals(fixtures.getFirst())) {
          interfaces.stream()
              .filter(callInterface -> callInterface.supportsOperation(operation))
              .forEach(callInterface -> cases.add(new Case(callInterface, operation, fixture)));
        }
      }
    }
    if (settings.warmupSeconds() > 0) {
      measureCases(cases, settings.warmupSeconds());
    }
    List<OperationsResult.Row> rows = measureCases(cases, settings.seconds());
    long counter =
        database
            .runTransaction(transaction -> transaction.getCounter(fixtures.getFirst().counterKey))
            .orElse(0);
    if (counter != addCount) {
      violations.addViolation(
          "wrong value: the counter is %d after %d adds".formatted(counter, addCount));
    }
    for (Fixture fixture : fixtures) {
      if (!fixture
          .checkValue(database.runTransaction(transaction -> transaction.get(fixture.putKey)))
          .getAsBoolean()) {
        violations.addViolation("wrong value: " + fixture.putKey + " differs from its last put");
      }
    }
    return new OperationsResult(rows, violations.getCount(), violations.getDescriptions());
  }

  /** Runs each case at least once. */
  private List<OperationsResult.Row> measureCases(List<Case> cases, int totalSeconds)
      throws IOException, InterruptedException {
    List<OperationsResult.Row> rows = new ArrayList<>();
    for (Case benchmarkCase : cases) {
      Histogram micros = new Histogram(3);
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(totalSeconds) / cases.size();
      do {
        CallInterface.Call call =
            benchmarkCase
                .callInterface()
                .runCall(benchmarkCase.operation(), benchmarkCase.fixture());
        micros.recordValue(TimeUnit.NANOSECONDS.toMicros(call.durationNanos()));
        addCount += benchmarkCase.operation() == Operation.ADD ? 1 : 0;
        if (!call.isCorrect()) {
          violations.addViolation(
              "wrong result: %s of %d bytes through the %s interface"
                  .formatted(
                      benchmarkCase.operation(),
                      benchmarkCase.getValueBytes(),
                      benchmarkCase.callInterface().getName()));
        }
      } while (System.nanoTime() - endNanos < 0);
      rows.add(
          new OperationsResult.Row(
              benchmarkCase.operation(),
              benchmarkCase.getValueBytes(),
              benchmarkCase.callInterface().getName(),
              micros.getTotalCount(),
              PerformanceSummary.Latency.summarizeHistogram(micros)));
    }
    return rows;
  }
}
