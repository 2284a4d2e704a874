package io.intervalkv.bench.run;

import static io.intervalkv.protocol.ArgumentChecks.checkRange;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.machine.MachineSettings;
import io.intervalkv.bench.store.PeerDriver;
import io.intervalkv.bench.workload.BookingGenerator;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.UpdateMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The validated flags of one run. Error messages name the flags.
 *
 * @param rate bookings plus releases per second, over all client processes of all machines
 * @param clientProcessCount on this machine
 * @param maxKeyWriteRate the offered writes per second above which a key counts as overloaded
 * @param outageShardIds the shards that the operator makes unavailable during the run
 */
public record BenchmarkSettings(
    ClusterSelection cluster,
    MachineSettings machine,
    int keyCount,
    int capacity,
    double skew,
    long seed,
    int rate,
    int warmupSeconds,
    int seconds,
    int clientProcessCount,
    CpuList clientCpus,
    SessionFlags sessions,
    Fault fault,
    HistoryCheck historyCheck,
    boolean areReplicasCompared,
    int keysPerTransaction,
    boolean isDataReused,
    UpdateMode updateMode,
    Burst burst,
    int maxKeyWriteRate,
    List<Integer> outageShardIds) {
  public static final int DEFAULT_CAPACITY = 1_000_000;
  public static final double DEFAULT_SKEW = 0.45;

  private static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final int MAX_SHARD_ID = 1_000_000;
  private static final int MAX_SKEW = 10;
  public static final int MAX_RATE = 10_000_000;

  static final int MAX_SECONDS = 3600;

  /** Less than half of what saturates a session's thread. See journal/load-generator.md. */
  private static final int RATE_PER_CLIENT_PROCESS = 8000;

  /**
   * Blocking calls use several threads of a process, and each process must compile the code again.
   */
  private static final int RATE_PER_BLOCKING_PROCESS = 15_000;

  public BenchmarkSettings {

    checkRange("--keys", keyCount, BookingGenerator.MAX_RESOURCE_COUNT, MAX_KEY_COUNT);
    checkRange("--capacity", capacity, 1, 1_000_000_000);
    checkRange("--rate", rate, machine.machineCount(), MAX_RATE);
    checkDurations(warmupSeconds, seconds);
    checkRange(
        "--client-processes", clientProcessCount, 1, Math.min(machine.computeShare(rate), 256));
    if (clientProcessCount > sessions.computeMaxProcessCount(machine)) {
      throw new IllegalArgumentException(
          "--sessions is %d, which leaves one of the %d --client-processes without a session"
              .formatted(sessions.totalCount(), clientProcessCount));
    }
    if (!sessions.equals(SessionFlags.DEFAULT)
        && cluster.connectString() != null
        && PeerDriver.findDriver(cluster.connectString()).isPresent()) {
      throw new IllegalArgumentException(
          "--sessions, --blocking, --proxy, --gateway and --idempotency-keys need an IntervalKV cluster");
    }
    if (sessions.gateway() != null
        && (cluster.connectString() == null
            || sessions.isBlocking()
            || sessions.hasProxy()
            || sessions.hasIdempotencyKeys()
            || updateMode == UpdateMode.COUNTER_ADD)) {
      throw new IllegalArgumentException(
          "--gateway needs --connect, and excludes --blocking, --proxy, --idempotency-keys and --counters");
    }
    if (keysPerTransaction != ReservationParameters.RANDOM_KEY_COUNT) {
      checkRange(
          "--keys-per-transaction",
          keysPerTransaction,
          BookingGenerator.MIN_RESOURCE_COUNT + 1,
          BookingGenerator.MAX_RESOURCE_COUNT + 1);
    }
    checkRange("--max-key-write-rate", maxKeyWriteRate, 1, MAX_RATE);
    outageShardIds.forEach(shardId -> checkRange("--outage-shards", shardId, 0, MAX_SHARD_ID));
    checkRange("--skew", skew, 0, MAX_SKEW);
    if (!burst.equals(Burst.NONE)) {
      checkRange("--burst-rate", burst.rate(), 1, MAX_RATE);
      checkRange("--burst-seconds", burst.seconds(), 1, MAX_SECONDS);
      if (Burst.computeStartSecond(seconds) + burst.seconds() + Burst.RECOVERY_WINDOW_COUNT
          > seconds) {
        throw new IllegalArgumentException(
            "--seconds is %d, but its last two thirds must hold --burst-seconds and %d s of recovery"
                .formatted(seconds, Burst.RECOVERY_WINDOW_COUNT));
      }
    }
    if (isDataReused && updateMode == UpdateMode.COUNTER_ADD) {
      throw new IllegalArgumentException(
          "--reuse-data cannot be used with --counters, which have no run id");
    }
    cluster.checkMachines(machine);
    if (fault.canWipeDisk() && cluster.nodeCount() < 3) {
      throw new IllegalArgumentException(
          "--fault %s loses a disk, so it needs --nodes 3 or more".formatted(fault));
    }
    if (fault.isNodeFault() && cluster.connectString() != null) {
      throw new IllegalArgumentException(
          "--fault %s acts on node processes, so it needs a temporary cluster and no --connect"
              .formatted(fault));
    }
  }

  /** Returns the key count that has the average contention of 60 million keys at 150,000/s. */
  public static int computeDefaultKeyCount(int rate) {
    return Math.clamp(400L * rate, BookingGenerator.MAX_RESOURCE_COUNT, MAX_KEY_COUNT);
  }

  /** Uses two processes or more if there are enough cores, so that sessions contend. */
  public static int computeDefaultClientProcessCount(
      int totalRate, MachineSettings machine, CpuList cpus, boolean isBlocking) {
    int rate = machine.computeShare(totalRate);
    boolean areCpusShared = cpus.isInherited() && machine.machineCount() == 1;
    int maxCount =
        Math.clamp(areCpusShared ? cpus.countCpus() / 3 : cpus.countCpus() * 3 / 4, 1, 256);
    int count =
        Math.max(
            machine.machineCount() == 1 ? 2 : 1,
            Math.ceilDiv(rate, isBlocking ? RATE_PER_BLOCKING_PROCESS : RATE_PER_CLIENT_PROCESS));
    return Math.max(1, Math.min(count, Math.min(maxCount, rate)));
  }

  /**
   * Returns the flags that must be equal on all machines. The coordinator's seed is that of all.
   */
  Map<String, String> getSharedFlags() {
    Map<String, String> flags = new TreeMap<>();
    flags.put("--keys", Integer.toString(keyCount));
    flags.put("--capacity", Integer.toString(capacity));
    flags.put("--skew", Double.toString(skew));
    flags.put("--rate", Integer.toString(rate));
    flags.put("--warmup-seconds", Integer.toString(warmupSeconds));
    flags.put("--seconds", Integer.toString(seconds));
    flags.put("--sessions", Objects.toString(sessions.totalCount(), "not set"));
    flags.put("--blocking", Boolean.toString(sessions.isBlocking()));
    flags.put("--proxy", Boolean.toString(sessions.hasProxy()));
    flags.put("--idempotency-keys", Boolean.toString(sessions.hasIdempotencyKeys()));
    flags.put("--fault", fault.toString());
    flags.put("--keys-per-transaction", Integer.toString(keysPerTransaction));
    flags.put("--reuse-data", Boolean.toString(isDataReused));
    flags.put("--no-hints or --counters", updateMode.toString());
    flags.put("--burst-rate", Integer.toString(burst.rate()));
    flags.put("--burst-seconds", Integer.toString(burst.seconds()));
    flags.put("--outage-shards", outageShardIds.toString());
    return flags;
  }

  /** Returns an upper bound. */
  long countRequests() {
    return (long) rate * (warmupSeconds + seconds) + (long) burst.rate() * burst.seconds();
  }

  public static void checkDurations(int warmupSeconds, int seconds) {
    checkRange("--warmup-seconds", warmupSeconds, 0, MAX_SECONDS);
    checkRange("--seconds", seconds, 1, MAX_SECONDS);
  }
}
