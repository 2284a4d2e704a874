package io.intervalkv.simulation;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Releases;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the ways to a fresh snapshot on 300 shards, for journal/fresh-snapshots.md. It is no
 * test. The arguments are the seed, the number of keys, and the milliseconds of a delay that one
 * node in twenty has at any time. Writers update 3 keys 1,000 times per second, and 40 sessions
 * begin 2,000 snapshots per second, each with two consecutive reads.
 */
final class SnapshotCostExperiment {
  private static final Duration LATENCY = Duration.ofNanos(200_000);
  private static final int DURATION_MILLIS = 3000;

  private record Vote(AttemptId id, long reportNanos) {}

  private record Snapshot(long startNanos, long latencyNanos, long version, Key secondKey) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Random random;
  private final int keyCount;
  private final int delayMillis;
  private final List<Database> writers;
  private final Map<Key, List<Vote>> votesByKey = new HashMap<>();
  private final Map<AttemptId, Long> versionsById = new HashMap<>();
  private final Map<Long, Long> delaysByVersion = new HashMap<>();
  private int queryCount;

  private SnapshotCostExperiment(long seed, int keyCount, int delayMillis) {
    this.delayMillis = delayMillis;
    this.keyCount = keyCount;
    random = new Random(seed);
    scheduler = new Scheduler(seed, new Trace(null));
    cluster =
        new SimulatedCluster(
            scheduler, ClusterConfiguration.DEFAULT.withSize(90, 300).withLatency(LATENCY));
    cluster.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = cluster.initializeCluster();
    scheduler.advanceTime(Duration.ofSeconds(10));
    writers = connectSessions();
    cluster.getNetwork().addObserver(this::observeFrame);
  }

  static void main(String[] arguments) {
    var experiment =
        new SnapshotCostExperiment(
            Long.parseLong(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]));
    experiment.measureSnapshots("no query", SnapshotFreshness.FIRST_READ);
    experiment.measureSnapshots("shared query", SnapshotFreshness.SESSION_START);
    experiment.cluster.setReleaseSelector(() -> Releases.OLD);
    experiment.measureSnapshots("direct query", SnapshotFreshness.SESSION_START);
  }

  private List<Database> connectSessions() {
    return Stream.generate(
            () -> cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT)))
        .limit(40)
        .toList();
  }

  private void observeFrame(Frame frame) {
    Request request = frame.request() == null ? null : frame.request().request();
    if (frame.isRequest(Request.GetFreshVersion.class)
        || frame.isRequest(Request.GetClusterVersion.class)) {
      queryCount++;
    } else if (request instanceof Request.Read read
        && frame.reply() == null
        && read.atVersion() != Request.Read.LATEST) {
      delaysByVersion.put(read.atVersion(), frame.target().getNetworkDelayNanos());
    } else if (request instanceof Request.Prepare prepare && frame.reply() != null) {
      for (KeyAccess access : prepare.accesses()) {
        votesByKey
            .computeIfAbsent(access.key(), _ -> new ArrayList<>())
            .add(new Vote(prepare.id(), scheduler.getNowNanos()));
      }
    } else if (request instanceof Request.Decide decide
        && decide.decision() instanceof ParticipantState.Committed committed) {
      versionsById.put(decide.id(), committed.version());
    }
  }

  private void measureSnapshots(String name, SnapshotFreshness freshness) {
    List<Database> readers = connectSessions();
    List<Snapshot> snapshots = new ArrayList<>();
    for (int millis = -1000; millis < DURATION_MILLIS; millis++) {
      if (millis == 0) {
        queryCount = 0;
      }
      if (millis % 10 == 0) {
        delayRandomNode();
      }
      updateKeys(writers.get(random.nextInt(writers.size())));
      for (int index = 0; index < 2; index++) {
        readSnapshot(
            readers.get(random.nextInt(readers.size())),
            freshness,
            millis < 0 ? new ArrayList<>() : snapshots);
        scheduler.advanceTime(Duration.ofNanos(500_000));
      }
    }
    long queryRate = queryCount * 1000L / DURATION_MILLIS;
    scheduler.advanceTime(Duration.ofSeconds(1));
    long[] latenciesNanos = snapshots.stream().mapToLong(Snapshot::latencyNanos).sorted().toArray();
    System.out.printf(
        "%s: %d snapshots, first read p50 %.1f ms, p99 %.1f ms, %d query requests/s, %d would fail a check of their age%n",
        name,
        snapshots.size(),
        latenciesNanos[latenciesNanos.length / 2] / 1e6,
        latenciesNanos[latenciesNanos.length * 99 / 100] / 1e6,
        queryRate,
        snapshots.stream().filter(this::isRefusedByAge).count());
  }

  /** The shard sees the start of the snapshot later, by the delay of the read. */
  private boolean isRefusedByAge(Snapshot snapshot) {
    long delayNanos = LATENCY.toNanos() + delaysByVersion.getOrDefault(snapshot.version(), 0L);
    return votesByKey.getOrDefault(snapshot.secondKey(), List.of()).stream()
        .anyMatch(
            vote ->
                vote.reportNanos() < snapshot.startNanos() + delayNanos
                    && Objects.requireNonNullElse(versionsById.get(vote.id()), 0L)
                        > snapshot.version());
  }

  private void delayRandomNode() {
    Machine machine =
        cluster.getNodes().get(random.nextInt(cluster.getNodes().size())).getMachine();
    machine.setNetworkDelayNanos(Duration.ofMillis(delayMillis).toNanos());
    scheduler.schedule(Duration.ofMillis(45).toNanos(), () -> machine.setNetworkDelayNanos(0));
  }

  private void updateKeys(Database session) {
    List<Key> keys = IntStream.range(0, 3).mapToObj(_ -> drawKey()).distinct().toList();
    CompletableFuture<?> _ =
        session.runTransactionAsync(
            transaction ->
                transaction
                    .getAllVersionedAsync(keys)
                    .thenRun(() -> keys.forEach(key -> transaction.put(key, new byte[1]))));
  }

  private void readSnapshot(Database session, SnapshotFreshness freshness, List<Snapshot> results) {
    long startNanos = scheduler.getNowNanos();
    SnapshotTransaction snapshot =
        session.beginSnapshotTransaction(TransactionOptions.DEFAULT, freshness);
    Key secondKey = drawKey();
    CompletableFuture<?> _ =
        snapshot
            .getAsync(drawKey())
            .thenCompose(
                _ -> {
                  results.add(
                      new Snapshot(
                          startNanos,
                          scheduler.getNowNanos() - startNanos,
                          snapshot.getVersion().orElseThrow(),
                          secondKey));
                  return snapshot.getAsync(secondKey);
                });
  }

  private Key drawKey() {
    return Key.of("key" + random.nextInt(keyCount));
  }
}
