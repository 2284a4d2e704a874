package io.intervalkv.simulation;

import io.intervalkv.simulation.check.LeakChecker;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.check.RecoveryChecker;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.check.RetentionChecker;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.fault.FaultInjector;
import io.intervalkv.simulation.fault.UpgradeScenario;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.simulation.workload.ExpiryScenario;
import io.intervalkv.simulation.workload.FeedScenario;
import io.intervalkv.simulation.workload.OverloadScenario;
import io.intervalkv.simulation.workload.Workload;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One seeded run: a random cluster and workload under random faults, then recovery and checks. */
public final class Simulation {
  /** The probability that faults and clients start before the cluster has formed. */
  private static final double EARLY_FAULT_PROBABILITY = 0.25;

  private static final long MAX_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAP_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(200);

  /** These values select none of the seeds that the build runs without an overload. */
  static final long FIRST_OVERLOAD_SEED = 129;

  static final long OVERLOAD_SEED_INTERVAL = 11;

  /** These values select none of the seeds that the build runs without an upgrade. */
  static final long FIRST_UPGRADE_SEED = 261;

  static final long UPGRADE_SEED_INTERVAL = 15;

  /** Each even seed from here on has outages. The build runs no later seed without them. */
  static final long FIRST_OUTAGE_SEED = 2_000_000;

  /** With outages, other faults are rarer, so that the remaining members often have a leader. */
  private static final int OUTAGE_FAULT_INTERVAL_FACTOR = 5;

  /** These values select none of the seeds that the build runs without slow repairs. */
  static final long FIRST_SLOW_REPAIR_SEED = 6_000_001;

  static final long SLOW_REPAIR_SEED_INTERVAL = 4;

  /** A slow repair needs a long absence first. */
  private static final Duration SLOW_REPAIR_EXTENSION = Duration.ofSeconds(8);

  /** These values select none of the seeds that the build runs without a change feed. */
  static final long FIRST_FEED_SEED = 503;

  static final long FEED_SEED_INTERVAL = 16;

  /** These values select none of the seeds that the build runs without expiring rows. */
  static final long FIRST_EXPIRY_SEED = 3_000_007;

  static final long EXPIRY_SEED_INTERVAL = 5;

  /** These seeds run a {@link DataLossScenario} in place of the other workloads and faults. */
  static final long FIRST_LOSS_SEED = 4_000_001;

  static final long LOSS_SEED_INTERVAL = 14;

  /** These values select none of the seeds that the build runs with a correct cluster time. */
  static final long FIRST_TIME_ERROR_SEED = 7_000_003;

  static final long TIME_ERROR_SEED_INTERVAL = 7;

  /** With errors of the cluster time, the faults last longer than its leases and disputes. */
  private static final Duration TIME_ERROR_EXTENSION = Duration.ofSeconds(10);

  /** These values select none of the seeds that the build runs without such outages. */
  static final long FIRST_REFERENCE_OUTAGE_SEED = 92_000_000;

  static final long REFERENCE_OUTAGE_SEED_INTERVAL = 7;

  /** An outage of the time reference lasts for several of its leases. */
  private static final Duration REFERENCE_OUTAGE_EXTENSION = Duration.ofSeconds(25);

  private Simulation() {}

  /**
   * Runs {@code seed} on the calling thread. Equal seeds give equal results for one build.
   *
   * @param traceOutput receives a line per event, unless it is null
   */
  public static SimulationResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Trace trace = new Trace(traceOutput);
    Scheduler scheduler = new Scheduler(seed, trace);
    RandomGenerator random = scheduler.createRandom();
    ClusterConfiguration configuration = ClusterConfiguration.drawConfiguration(random);
    if (hasTimeErrors(seed) || hasReferenceOutages(seed)) {
      configuration = configuration.withTwoGroups();
    }
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, hasLoss(seed) ? configuration.withReplicaOnEachNode() : configuration);
    trace.printLine(cluster.getConfiguration()::toString);
    RuntimeException failure = null;
    try {
      if (hasLoss(seed)) {
        runLosses(cluster, random);
      } else {
        runPhases(
            cluster,
            random,
            hasOverload(seed),
            seed >= FIRST_OUTAGE_SEED && seed % 2 == 0,
            hasSlowRepairs(seed),
            hasFeed(seed),
            hasExpiry(seed),
            hasTimeErrors(seed),
            hasReferenceOutages(seed),
            hasUpgrade(seed) ? new UpgradeScenario(cluster) : null);
      }
    } catch (RuntimeException exception) {
      failure = exception;
      trace.printLine(exception::toString);
    }
    cluster.stopNodes();
    trace.addCount("simulation.events", scheduler.getEventCount());
    trace.addCount(
        "simulation.milliseconds", TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos()));
    return new SimulationResult(seed, trace.getHash(), failure, trace.getCounters());
  }

  private static boolean hasLoss(long seed) {
    return seed >= FIRST_LOSS_SEED && (seed - FIRST_LOSS_SEED) % LOSS_SEED_INTERVAL == 0;
  }

  private static boolean hasOverload(long seed) {
    return seed >= FIRST_OVERLOAD_SEED
        && (seed - FIRST_OVERLOAD_SEED) % OVERLOAD_SEED_INTERVAL == 0;
  }

  private static boolean hasSlowRepairs(long seed) {
    return seed >= FIRST_SLOW_REPAIR_SEED
        && (seed - FIRST_SLOW_REPAIR_SEED) % SLOW_REPAIR_SEED_INTERVAL == 0;
  }

  private static boolean hasFeed(long seed) {
    return seed >= FIRST_FEED_SEED && (seed - FIRST_FEED_SEED) % FEED_SEED_INTERVAL == 0;
  }

  private static boolean hasExpiry(long seed) {
    return seed >= FIRST_EXPIRY_SEED && (seed - FIRST_EXPIRY_SEED) % EXPIRY_SEED_INTERVAL == 0;
  }

  private static boolean hasTimeErrors(long seed) {
    return seed >= FIRST_TIME_ERROR_SEED
        && (seed - FIRST_TIME_ERROR_SEED) % TIME_ERROR_SEED_INTERVAL == 0;
  }

  private static boolean hasReferenceOutages(long seed) {
    return seed >= FIRST_REFERENCE_OUTAGE_SEED
        && (seed - FIRST_REFERENCE_OUTAGE_SEED) % REFERENCE_OUTAGE_SEED_INTERVAL == 0;
  }

  private static boolean hasUpgrade(long seed) {
    return seed >= FIRST_UPGRADE_SEED && (seed - FIRST_UPGRADE_SEED) % UPGRADE_SEED_INTERVAL == 0;
  }

  private static void checkMapsPeriodically(SimulatedCluster cluster) {
    cluster.findLatestMap();
    cluster.getScheduler().schedule(MAP_CHECK_INTERVAL_NANOS, () -> checkMapsPeriodically(cluster));
  }

  private static void runLosses(SimulatedCluster cluster, RandomGenerator random) {
    cluster.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<Long> _ = cluster.initializeCluster();
    cluster.waitUntilHealthy();
    checkMapsPeriodically(cluster);
    DataLossScenario scenario = new DataLossScenario(cluster);
    for (int remainingCount = random.nextInt(1, 3); remainingCount > 0; remainingCount--) {
      scenario.runPlan(DataLossScenario.Plan.drawPlan(random));
    }
    scenario.compareReplicas();
  }

  private static void runPhases(
      SimulatedCluster cluster,
      RandomGenerator random,
      boolean hasOverload,
      boolean hasOutages,
      boolean hasSlowRepairs,
      boolean hasFeed,
      boolean hasExpiry,
      boolean hasTimeErrors,
      boolean hasReferenceOutages,
      @Nullable UpgradeScenario upgrade) {
    Scheduler scheduler = cluster.getScheduler();
    Workload workload = new Workload(cluster);
    FaultInjector faults =
        new FaultInjector(
            cluster,
            hasOutages || hasSlowRepairs || hasReferenceOutages ? OUTAGE_FAULT_INTERVAL_FACTOR : 1);
    RetentionChecker retention =
        new RetentionChecker(scheduler, cluster.getConfiguration().tuning().shard());
    cluster.getNetwork().addObserver(retention::observeFrame);
    RecoveryChecker.startChecks(cluster);
    ReplicaComparator comparator = new ReplicaComparator(cluster);
    for (SimulatedNode node : cluster.getNodes()) {
      scheduler.schedule(random.nextLong(MAX_START_DELAY_NANOS), node::start);
    }
    CompletableFuture<Long> _ = cluster.initializeCluster();
    if (!Draws.drawChance(random, EARLY_FAULT_PROBABILITY) || upgrade != null) {
      cluster.waitUntilHealthy();
    }

    workload.start();
    faults.start();
    SimulatedOperator operator = new SimulatedOperator(cluster);
    operator.confirmDisksPeriodically(Draws.drawDuration(random, 50, 5000));
    comparator.samplePeriodically();
    checkMapsPeriodically(cluster);
    Duration faultDuration = Draws.drawDuration(random, 3000, 10_000);
    if (hasTimeErrors) {
      faultDuration = faultDuration.plus(TIME_ERROR_EXTENSION);
      workload.allowClusterTimeErrors();
      faults.startClusterTimeFaults();
    }
    if (hasReferenceOutages) {
      faultDuration = faultDuration.plus(REFERENCE_OUTAGE_EXTENSION);
      faults.startReferenceOutages();
    }
    if (hasOutages) {
      faults.startOutages();
    }
    if (hasSlowRepairs) {
      faultDuration = faultDuration.plus(SLOW_REPAIR_EXTENSION);
      faults.startSlowRepairs();
    }
    if (hasOverload) {
      new OverloadScenario(workload, cluster).startArrivals(faultDuration);
    }
    if (upgrade != null) {
      upgrade.start(faultDuration);
    }
    FeedScenario feed = hasFeed ? new FeedScenario(workload, cluster) : null;
    if (feed != null) {
      feed.start();
    }
    ExpiryScenario expiry = hasExpiry ? new ExpiryScenario(workload, cluster) : null;
    if (expiry != null) {
      expiry.start();
    }
    scheduler.advanceTime(faultDuration);

    faults.stop();
    operator.recordEndOfFaults();
    operator.confirmDisksPeriodically(CONFIRMATION_INTERVAL);
    workload.waitForProgress();
    PlacementConvergence.waitForConvergence(cluster);
    if (upgrade != null) {
      upgrade.finishUpgrade();
    }
    cluster.waitUntilHealthy();
    // Doubt exempts transactions from the check of real-time order, so it must end.
    cluster.waitUntil(
        "all leaders to be synchronized",
        () -> cluster.getNodes().stream().noneMatch(SimulatedNode::isLeadingWithTimeInDoubt));
    workload.stop();
    cluster.waitUntil("all votes to be decided", () -> cluster.getUndecidedVoteCount() == 0);
    if (expiry != null) {
      expiry.verifyFinalRows();
    }
    workload.runAudit();
    if (feed != null) {
      feed.finishCopy();
    }
    PlacementConvergence.waitForConvergence(cluster);
    comparator.waitForConvergence();
    retention.verifyRetention(cluster.getObserver());
    workload.verifyHistory();
    cluster.getObserver().verifyReadRanges();
    LeakChecker.waitForRelease(cluster);
  }
}
