package io.intervalkv.simulation;

import static io.intervalkv.simulation.SampledPeakLoad.computeQuantile;
import static io.intervalkv.simulation.SampledPeakLoad.computeShare;

import io.intervalkv.simulation.SampledPeakLoad.Result;
import io.intervalkv.simulation.SampledPeakLoad.Workload;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Prints the simulated latency of reservations with the key rates of 150,000 a second, for a
 * comparison of contention policies. A run takes about a minute, so no test includes it. The
 * arguments are {@code quiet} or {@code busy}, and a seed. See journal/contended-handover.md.
 */
final class ContentionExperiment {
  private static final Workload PEAK = new Workload(150_000, 3000, 1_200_000, 0.45, false);
  private static final int CLIENT_COUNT = 25;
  private static final int SESSION_COUNT = 200;
  private static final Duration DURATION = Duration.ofSeconds(8);

  /** A host that stops for {@code ratio} of the time, in stalls of exponential length. */
  private record Stalls(double minMillis, double meanMillis, double ratio) {}

  /** The delays include those of pacing, which the simulator lacks. */
  private record Hosts(
      long oneWayMicros,
      long clientDelayMicros,
      Stalls nodes,
      Stalls clients,
      Stalls twoWorstClients) {}

  private static final Hosts QUIET =
      new Hosts(
          2000, 3000, new Stalls(2, 6, 0.015), new Stalls(2, 7, 0.02), new Stalls(2, 7, 0.02));
  private static final Hosts BUSY =
      new Hosts(
          2600, 3700, new Stalls(2, 6, 0.03), new Stalls(2, 10, 0.04), new Stalls(5, 45, 0.25));

  private final SimulatedCluster cluster;
  private final SampledPeakLoad load;
  private final RandomGenerator random;

  private ContentionExperiment(Hosts hosts, long seed) {
    cluster =
        SimulatedCluster.startCluster(
            seed,
            ClusterConfiguration.DEFAULT
                .withSize(6, 24)
                .withPreferredLeaders()
                .withLatency(Duration.ofNanos(1000 * hosts.oneWayMicros)));
    cluster.getScheduler().disableLatencyOutliers();
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(1_500_000));
    List<SimulatedClient> clients = new ArrayList<>();
    while (clients.size() < CLIENT_COUNT) {
      clients.add(cluster.startClient());
      clients.getLast().getMachine().setNetworkDelayNanos(1000 * hosts.clientDelayMicros);
    }
    load = new SampledPeakLoad(cluster, PEAK, clients, SESSION_COUNT);
    random = cluster.getScheduler().createRandom();
    for (SimulatedNode node : cluster.getNodes()) {
      scheduleStall(node.getLoops().getFirst(), hosts.nodes);
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      scheduleStall(
          clients.get(index).getLoop(), index < 2 ? hosts.twoWorstClients : hosts.clients);
    }
  }

  static void main(String[] arguments) {
    Hosts hosts =
        switch (arguments[0]) {
          case "quiet" -> QUIET;
          case "busy" -> BUSY;
          default ->
              throw new IllegalArgumentException("hosts must be quiet or busy: " + arguments[0]);
        };
    new ContentionExperiment(hosts, Long.parseLong(arguments[1])).printResults();
  }

  private void scheduleStall(SimulatedEventLoop loop, Stalls stalls) {
    double extraMillis = (stalls.meanMillis() - stalls.minMillis()) * random.nextExponential();
    long stallNanos = (long) (1e6 * (stalls.minMillis() + extraMillis));
    double meanRunMillis = stalls.meanMillis() * (1 - stalls.ratio()) / stalls.ratio();
    cluster
        .getScheduler()
        .schedule(
            (long) (1e6 * meanRunMillis * random.nextExponential()),
            () -> {
              loop.pause(Duration.ofNanos(stallNanos));
              cluster.getScheduler().schedule(stallNanos, () -> scheduleStall(loop, stalls));
            });
  }

  private void printResults() {
    long endNanos = cluster.getScheduler().getNowNanos() + DURATION.toNanos();
    List<Result> results = load.runLoad(DURATION);
    double requestCount = results.stream().mapToDouble(result -> result.weight).sum();
    double attemptCount =
        results.stream().mapToDouble(result -> result.weight * result.attemptCount).sum();
    System.out.printf(
        "commit_p50_ms=%.1f commit_p99_ms=%.0f end_to_end_p99_ms=%.0f above_100_ms=%.2f%%"
            + " aborts=%.2f%% failures=%.3f%% hottest_key_commits_per_second=%d%n",
        computeQuantile(results, result -> result.commitMillis, 0.5),
        computeQuantile(results, result -> result.commitMillis, 0.99),
        computeQuantile(results, result -> result.latencyMillis, 0.99),
        100 * computeShare(results, result -> result.latencyMillis > 100),
        100 * (1 - requestCount / attemptCount),
        100 * computeShare(results, result -> Double.isInfinite(result.latencyMillis)),
        results.stream()
                .filter(result -> result.writesHottestKey && result.endNanos < endNanos)
                .filter(result -> Double.isFinite(result.latencyMillis))
                .count()
            / DURATION.toSeconds());
  }
}
