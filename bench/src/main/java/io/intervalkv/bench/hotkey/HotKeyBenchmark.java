package io.intervalkv.bench.hotkey;

import static io.intervalkv.protocol.ArgumentChecks.checkRange;

import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.run.BenchmarkSettings;
import io.intervalkv.bench.run.ClusterSelection;
import io.intervalkv.bench.run.InProcessLoad;
import io.intervalkv.bench.workload.UpdateMode;
import io.intervalkv.client.Database;
import io.intervalkv.localcluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Increments one key from several sessions of this process, and checks that its value equals the
 * number of commits.
 */
public final class HotKeyBenchmark {
  private static final int SESSION_COUNT = 4;

  /**
   * @param clientCount the concurrent requests of a closed loop, or 0 for an open loop at {@code
   *     rate}
   */
  public record Settings(
      ClusterSelection cluster,
      UpdateMode updateMode,
      int rate,
      int clientCount,
      int warmupSeconds,
      int seconds) {
    public Settings {
      checkRange("--clients", clientCount, 0, 100_000);
      checkRange("--rate", rate, clientCount > 0 ? 0 : 1, BenchmarkSettings.MAX_RATE);
      BenchmarkSettings.checkDurations(warmupSeconds, seconds);
    }
  }

  private final Settings settings;
  private final List<Database> sessions = new ArrayList<>();
  private final HotKeyClient client;
  private final Recorder recorder;
  private int nextSessionIndex;

  private HotKeyBenchmark(Settings settings) {
    this.settings = settings;
    client = new HotKeyClient(settings.updateMode());
    recorder = new Recorder(settings.warmupSeconds(), settings.seconds());
  }

  /** Runs the benchmark. It throws if the run or its verification cannot complete. */
  public static HotKeyResult runBenchmark(Settings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    HotKeyBenchmark benchmark = new HotKeyBenchmark(settings);
    try (LocalCluster cluster = settings.cluster().startIfTemporary(progress);
        ClusterMonitor monitor = new ClusterMonitor(settings.cluster().getConnectString(cluster))) {
      try {
        while (benchmark.sessions.size() < SESSION_COUNT) {
          benchmark.sessions.add(Database.connect(settings.cluster().getConnectString(cluster)));
        }
        progress.accept(
            "Running for %d s, after a warm-up of %d s"
                .formatted(settings.seconds(), settings.warmupSeconds()));
        return benchmark.runPhases(monitor);
      } finally {
        benchmark.sessions.forEach(Database::close);
      }
    }
  }

  private HotKeyResult runPhases(ClusterMonitor monitor) throws IOException, InterruptedException {
    Database database = sessions.getFirst();
    client.resetValue(database);
    Timeline timeline =
        new Timeline(System.currentTimeMillis(), settings.warmupSeconds(), settings.seconds());
    ClientResourceUse use =
        new InProcessLoad(timeline, settings.rate(), settings.clientCount())
            .runRequests(sessions, monitor, new SplittableRandom(), this::generateRequest);
    long commitCount = client.countCommits(database);
    long finalValue = client.readValue(database);
    return new HotKeyResult(
        settings,
        timeline,
        new PerformanceSummary(List.of(recorder.createMeasurements(use))),
        monitor.getMeasurements(),
        finalValue,
        finalValue == commitCount
            ? List.of()
            : List.of(
                "wrong value: the key holds %d after %d committed increments"
                    .formatted(finalValue, commitCount)));
  }

  private InProcessLoad.Request generateRequest() {
    nextSessionIndex = (nextSessionIndex + 1) % SESSION_COUNT;
    Database session = sessions.get(nextSessionIndex);
    return new InProcessLoad.Request(
        recorder, observer -> client.incrementValue(session, observer));
  }
}
