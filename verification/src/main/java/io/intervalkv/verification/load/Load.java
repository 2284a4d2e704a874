package io.intervalkv.verification.load;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.CommitResult;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.KeyNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The sessions of a run, and the threads that use them. */
public final class Load implements AutoCloseable {
  private static final int SESSION_COUNT = 8;
  private static final int WORKER_COUNT = 64;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
  private static final int WARM_UP_REQUEST_COUNT = 100;
  private static final Duration MAX_WARM_UP_DURATION = Duration.ofSeconds(10);
  private static final Duration MIN_BACKUP_PERIOD = Duration.ofSeconds(10);
  private static final Duration OUTAGE_PROBE_TIMEOUT = Duration.ofMillis(400);

  /** The long hold outlasts the versions that shards keep without a pin. */
  private static final List<Duration> PIN_HOLD_DURATIONS =
      List.of(Duration.ZERO, Duration.ofSeconds(100));

  private final String connectString;
  private final String namespace;
  private final Recorder recorder;
  private final OutcomeResolver resolver;
  private final AtomicInteger lastSessionNumber = new AtomicInteger();
  private final List<Session> sessions = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<PinnedSnapshotReader> pinnedSnapshotReaders = new ArrayList<>();
  private final GatewayProcess gateway;
  private final GatewayCaller gatewayCaller;
  private volatile boolean isStopped;

  /** Connects the sessions. {@code namespace} must be empty in the cluster. */
  public Load(String connectString, String namespace, Recorder recorder) {
    this.connectString = connectString;
    this.namespace = namespace;
    this.recorder = recorder;
    this.resolver = new OutcomeResolver(recorder);
    this.gateway = new GatewayProcess(connectString, recorder);
    try {
      while (sessions.size() < SESSION_COUNT) {
        sessions.add(connectSession(resolver::trackAttempt));
      }
      gatewayCaller = new GatewayCaller(connectSession(resolver::trackAttempt), gateway);
    } catch (RuntimeException exception) {
      sessions.forEach(Session::close);
      throw exception;
    }
  }

  /** Starts at most {@code requestsPerSecond} on average. A blocked worker skips its requests. */
  public void start(int requestsPerSecond, SplittableRandom random) {
    gateway.restart();
    runWarmUp(random.split());
    recorder.record(new Event.WarmUpEnd(recorder.getNanos()));
    double meanPeriodNanos = 1e9 * WORKER_COUNT / requestsPerSecond;
    for (int index = 0; index < WORKER_COUNT; index++) {
      Session session = sessions.get(index % SESSION_COUNT);
      SplittableRandom workerRandom = random.split();
      startLoop(
          () -> {
            long nextNanos =
                recorder.getNanos() + (long) workerRandom.nextDouble(2 * meanPeriodNanos);
            runRandomRequest(session, workerRandom);
            sleepUntil(nextNanos);
          });
    }
    sessions.forEach(session -> startLoop(() -> resolver.queryNextOutcome(session)));
    startLoop(new ClientDeaths(this, recorder, random.split())::causeNextDeath);
    for (Duration holdDuration : PIN_HOLD_DURATIONS) {
      PinnedSnapshotReader reader =
          new PinnedSnapshotReader(this, recorder, random.split(), holdDuration);
      pinnedSnapshotReaders.add(reader);
      startLoop(reader::readNextSnapshot);
    }
    SplittableRandom gatewayRandom = random.split();
    startLoop(
        () -> {
          long killNanos =
              recorder.getNanos() + Duration.ofSeconds(gatewayRandom.nextInt(10, 30)).toNanos();
          if (sleepUntil(gateway.isRunning() ? killNanos : 0)) {
            gateway.restart();
          }
        });
  }

  /** Backs up the whole cluster into temporary directories until the load stops. */
  public void startBackups(SplittableRandom random) {
    BackupReader reader = new BackupReader(this, recorder, random);
    startLoop(
        () -> {
          reader.readNextBackup();
          // Each backup adds all keys to the record, so the period grows with their count.
          sleepUntil(
              recorder.getNanos()
                  + Math.max(MIN_BACKUP_PERIOD.toNanos(), recorder.getNanos() / 10));
        });
  }

  /** Returns false as soon as the load stops. */
  private boolean sleepUntil(long endNanos) {
    while (!isStopped && recorder.getNanos() < endNanos) {
      Threads.sleep(Duration.ofNanos(Math.min(endNanos - recorder.getNanos(), 500_000_000)));
    }
    return !isStopped;
  }

  boolean isStopped() {
    return isStopped;
  }

  /**
   * Runs recorded requests one at a time. On a small machine, workers that all start in a cold JVM
   * wait for each other's class loading for longer than the slack of their timeouts.
   */
  private void runWarmUp(SplittableRandom random) {
    long endNanos = recorder.getNanos() + MAX_WARM_UP_DURATION.toNanos();
    Runnable requests =
        () -> {
          for (int count = 0;
              count < WARM_UP_REQUEST_COUNT && recorder.getNanos() < endNanos;
              count++) {
            runRandomRequest(pickSession(random), random);
          }
        };
    Threads.joinAll(List.of(Threads.startThread(recorder, requests)), STOP_TIMEOUT);
  }

  private void startLoop(Runnable step) {
    threads.add(
        Threads.startThread(
            recorder,
            () -> {
              while (!isStopped) {
                step.run();
              }
            }));
  }

  private void runRandomRequest(Session session, SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 8) {
      SnapshotReader.runSnapshot(session, createRequest(Workloads.SNAPSHOT, random));
    } else if (percentile < 10) {
      repeatRequest(
          createRequest(Workloads.IDEMPOTENT, random),
          session,
          pickSession(random),
          pickSession(random));
    } else {
      Request<RecordedTransaction> request = createRequest(Workloads.pickWorkload(random), random);
      if (percentile < 36) {
        new RetriedCall(session, request, session.createId()).run();
      } else if (percentile < 38) {
        session.runOnce(request, Load::rollBack);
      } else if (percentile < 41) {
        session.runOnce(
            request, transaction -> commitDuringQuery(transaction, pickSession(random)));
      } else if (percentile < 56 && gateway.isRunning()) {
        gatewayCaller.runTransaction(request);
      } else {
        session.runOnce(request);
      }
    }
  }

  private <T extends RecordedView> Request<T> createRequest(
      Workloads.Workload<T> workload, SplittableRandom random) {
    long bodySeed = random.nextLong();
    long timeNanos = recorder.getNanos();
    return new Request<>(
        workload.name(),
        pickTimeout(random),
        random.nextInt(5) == 0 ? pickSession(random) : null,
        view -> workload.body().run(view, new SplittableRandom(bodySeed), timeNanos));
  }

  /** Sends one idempotent request from two sessions at once, and then from a third. */
  private void repeatRequest(
      Request<RecordedTransaction> request, Session first, Session second, Session third) {
    long requestId = first.createId();
    Thread duplicate =
        Threads.startThread(
            recorder, () -> new RetriedCall(second, request, requestId).runIdempotent(false));
    boolean isCommitted = new RetriedCall(first, request, requestId).runIdempotent(false);
    if (new RetriedCall(third, request, requestId).runIdempotent(isCommitted)) {
      new RetriedCall(first, request, requestId).runWithOtherContent();
    }
    Threads.joinAll(List.of(duplicate), STOP_TIMEOUT);
  }

  /** Some timeouts are near the commit latency, which yields unknown outcomes without any fault. */
  private static Duration pickTimeout(SplittableRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 8) {
      return Duration.ofMillis(random.nextInt(1, 12));
    }
    return percentile < 70 ? Duration.ofMillis(500) : Session.DEFAULT_TIMEOUT;
  }

  private static CommitResult rollBack(RecordedTransaction transaction) {
    transaction.rollback();
    return new CommitResult.Aborted(AbortReason.UNSPECIFIED, null, "rollback");
  }

  /** An outcome query aborts a transaction that it overtakes. Both must report the same outcome. */
  private CommitResult commitDuringQuery(RecordedTransaction transaction, Session querySession) {
    String transactionId = transaction.createAttempt(Status.UNKNOWN, 0).transactionId();
    if (transactionId == null) {
      return transaction.commit();
    }
    OutcomeResolver.Target target = new OutcomeResolver.Target(transaction.getId(), transactionId);
    Thread query = Threads.startThread(recorder, () -> resolver.queryOutcome(querySession, target));
    CommitResult result = transaction.commit();
    Threads.joinAll(List.of(query), STOP_TIMEOUT);
    return result;
  }

  /** Reads and writes each data shard once. During an outage, the workers are mostly blocked. */
  public void probeShards() {
    KeySpace keySpace = sessions.getFirst().getKeySpace();
    Map<Integer, String> keysByShard = new HashMap<>();
    for (int index = 0;
        keysByShard.size() < keySpace.clusterMap().getDataShards().size();
        index++) {
      keysByShard.putIfAbsent(keySpace.getShardId("outage/" + index), "outage/" + index);
    }
    List<Thread> probes = new ArrayList<>();
    for (String key : keysByShard.values()) {
      List<Consumer<RecordedTransaction>> bodies =
          List.of(
              transaction -> transaction.read(key + KeyNames.SORT_SEPARATOR + "read"),
              transaction -> transaction.put(key, 0));
      for (Consumer<RecordedTransaction> body : bodies) {
        Session session = sessions.get(probes.size() % SESSION_COUNT);
        Request<RecordedTransaction> request =
            new Request<>("outage" + Attempt.PROBE_SUFFIX, OUTAGE_PROBE_TIMEOUT, body);
        probes.add(Threads.startThread(recorder, () -> session.runOnce(request)));
      }
    }
    Threads.joinAll(probes, STOP_TIMEOUT);
  }

  public ClusterStatus getClusterStatus() {
    return sessions.getFirst().getDatabase().getClusterStatus();
  }

  /** Waits for the requests in progress. */
  public void stop() {
    isStopped = true;
    Threads.joinAll(threads, STOP_TIMEOUT);
  }

  /** Queries the outcomes again and reads all keys. Gives up after {@code timeout}. */
  public void runFinalPhase(Duration timeout, Consumer<String> progress) {
    new FinalPhase(this, recorder, timeout, progress).run();
  }

  Session connectSession(Consumer<Attempt> attemptListener) {
    return new Session(createSessionNumber(), connectString, namespace, recorder, attemptListener);
  }

  int createSessionNumber() {
    return lastSessionNumber.incrementAndGet();
  }

  Session pickSession(SplittableRandom random) {
    return Workloads.pickElement(random, sessions);
  }

  OutcomeResolver getResolver() {
    return resolver;
  }

  String getConnectString() {
    return connectString;
  }

  String getNamespace() {
    return namespace;
  }

  @Override
  public void close() {
    stop();
    pinnedSnapshotReaders.forEach(PinnedSnapshotReader::close);
    gatewayCaller.close();
    gateway.close();
    sessions.forEach(Session::close);
  }
}
