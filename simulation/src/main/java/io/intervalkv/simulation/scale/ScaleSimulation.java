package io.intervalkv.simulation.scale;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Frame;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.simulation.scale.ScaleResult.PerNode;
import io.intervalkv.transport.Handshake;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Forms a cluster without faults, with 10 replicas and 2 client processes per node, and measures
 * its background traffic with production settings.
 */
public final class ScaleSimulation {
  public static final int MIN_NODE_COUNT = 3;
  public static final int MAX_NODE_COUNT = 2000;

  private static final int REPLICAS_PER_NODE = 10;
  private static final int CLIENTS_PER_NODE = 2;
  private static final int KEYS_PER_TRANSACTION = 8;
  private static final int ACTIVE_SECONDS = 2;
  private static final int IDLE_SECONDS = 10;

  /** Lets leaderships return to the preferred replicas, and the watermark cross the tree twice. */
  private static final Duration WARM_UP = Duration.ofSeconds(12);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final TrafficMeter meter;
  private final RandomGenerator random;
  private long maxWatermarkAgeMicros;

  private ScaleSimulation(long seed, int nodeCount) {
    scheduler = new Scheduler(seed, new Trace(null));
    cluster =
        new SimulatedCluster(
            scheduler,
            ClusterConfiguration.DEFAULT.withSize(nodeCount, nodeCount * REPLICAS_PER_NODE / 3));
    meter = new TrafficMeter(cluster);
    random = scheduler.createRandom();
  }

  public static ScaleResult measureTraffic(long seed, int nodeCount) {
    if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "node count %d is outside %d to %d".formatted(nodeCount, MIN_NODE_COUNT, MAX_NODE_COUNT));
    }
    return new ScaleSimulation(seed, nodeCount).runPhases();
  }

  private ScaleResult runPhases() {
    int nodeCount = cluster.getNodes().size();
    int shardCount = cluster.getConfiguration().shardCount();
    meter.startCounting(frame -> frame.purpose() == Handshake.Purpose.BOOTSTRAP);
    cluster.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = cluster.initializeCluster();
    cluster.waitUntil("all shards to serve", () -> isServingAtCheckTime(shardCount + 1));
    double formationSeconds = scheduler.getNowNanos() / 1e9;
    PerNode formationPackets = PerNode.divideCounts(meter.summarizeNodes(), 1);

    List<CompletableFuture<Database>> sessions = new ArrayList<>();
    for (int index = 0; index < CLIENTS_PER_NODE * nodeCount; index++) {
      sessions.add(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    }
    scheduler.advanceTime(WARM_UP);

    meter.startCounting(ScaleSimulation::isBackgroundFrame);
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (CompletableFuture<Database> session : sessions) {
      Database database = cluster.waitForResult(session);
      scheduler.schedule(
          random.nextLong(TimeUnit.SECONDS.toNanos(ACTIVE_SECONDS)),
          () -> results.add(updateRandomKeys(database)));
    }
    scheduler.advanceTime(Duration.ofSeconds(ACTIVE_SECONDS));
    PerNode activePackets = PerNode.divideCounts(meter.summarizeNodes(), ACTIVE_SECONDS);
    results.forEach(cluster::waitForResult);
    scheduler.advanceTime(Duration.ofSeconds(3));

    meter.startCounting(_ -> true);
    cluster.getNetwork().addObserver(this::recordWatermarkAge);
    scheduler.advanceTime(Duration.ofSeconds(IDLE_SECONDS));
    Duration horizonAge = cluster.getConfiguration().tuning().shard().prepareRetention();
    return new ScaleResult(
        nodeCount,
        shardCount,
        sessions.size(),
        formationSeconds,
        formationPackets,
        activePackets,
        PerNode.divideCounts(meter.summarizeNodes(), IDLE_SECONDS),
        (maxWatermarkAgeMicros - TimeUnit.MICROSECONDS.convert(horizonAge)) / 1e6);
  }

  /** Checks every 100 ms only, because each check visits all replicas. */
  private boolean isServingAtCheckTime(int groupCount) {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos()) % 100 == 0
        && groupCount
            == cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
                .map(ReplicaStatus::shardId)
                .distinct()
                .count();
  }

  private static boolean isBackgroundFrame(Frame frame) {
    return frame.purpose() == Handshake.Purpose.CONTROL
        || frame.isRequest(Request.ReportResolved.class)
        || frame.isReplyTo(Request.ReportResolved.class);
  }

  private void recordWatermarkAge(Frame frame) {
    if (frame.reply() instanceof Reply.WatermarkReply reply) {
      maxWatermarkAgeMicros =
          Math.max(maxWatermarkAgeMicros, reply.clusterMicros() - reply.watermarkMicros());
    }
  }

  private CompletableFuture<?> updateRandomKeys(Database database) {
    List<Key> keys =
        random.longs(KEYS_PER_TRANSACTION).mapToObj(number -> Key.of("key" + number)).toList();
    return database.runTransactionAsync(
        transaction ->
            transaction
                .getAllVersionedAsync(keys)
                .thenRun(() -> keys.forEach(key -> transaction.put(key, new byte[1]))));
  }
}
