package io.intervalkv.verification.load;

import io.intervalkv.bench.cluster.TimeDoubtProbe;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sessions of a run, and the threads that use them. */
public final class Load implements AutoCloseable {
  private static final int SESSION_COUNT = 8;
  private static final int WORKER_COUNT = 64;
  private static final int WARM_UP_REQUEST_COUNT = 100;
  private static final Duration MAX_WARM_UP_DURATION = Duration.ofSeconds(10);
  private static final Duration MIN_BACKUP_PERIOD = Duration.ofSeconds(10);
  private static final Duration MIN_FEED_PERIOD = Duration.ofSeconds(2);
  private static final Duration LARGE_UPDATE_PERIOD = Duration.ofSeconds(3);
  private static final Duration PLACEMENT_POLL_PERIOD = Duration.ofMillis(500);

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
  private final IdempotentRequests idempotentRequests;
  private final RequestMix requestMix;
  private final TimeDoubtProbe timeDoubtProbe;
  private final List<CopyReader> copyReaders = new ArrayList<>();
  private @Nullable FeedReader feedReader;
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
    this.timeDoubtProbe =
        new TimeDoubtProbe(
            connectString,
            sessions.getFirst().getDatabase()::getClusterMap,
            recorder::getNanos,
            (beginNanos, endNanos) -> recorder.record(new Event.TimeDoubt(beginNanos, endNanos)),
            recorder::recordUnexpected);
    this.idempotentRequests = new IdempotentRequests(namespace, recorder);
    this.requestMix =
        new RequestMix(sessions, gatewayCaller, idempotentRequests, resolver, recorder);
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
            requestMix.runRandomRequest(session, workerRandom);
            sleepUntil(nextNanos);
          });
    }
    sessions.forEach(session -> startLoop(() -> resolver.queryNextOutcome(session)));
    startLoop(new ClientDeaths(this, recorder, random.split())::causeNextDeath);
    for (PinnedSnapshotReader.Mode mode : PinnedSnapshotReader.Mode.values()) {
      PinnedSnapshotReader reader = new PinnedSnapshotReader(this, recorder, random.split(), mode);
      pinnedSnapshotReaders.add(reader);
      startLoop(reader::readNextSnapshot);
    }
    SplittableRandom largeUpdateRandom = random.split();
    startLoop(() -> requestMix.runLargeUpdate(largeUpdateRandom), LARGE_UPDATE_PERIOD);
    startLoop(new PlacementObserver(this, recorder)::recordNewPlacement, PLACEMENT_POLL_PERIOD);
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

  /** Follows the run's rows through change feeds. It must precede {@link #start}. */
  public void startFeeds(SplittableRandom random) {
    FeedReader reader = new FeedReader(this, recorder, random);
    feedReader = reader;
    startLoop(
        () -> {
          // Each comparison reads all keys, so the period grows with their count.
          if (sleepUntil(
              recorder.getNanos()
                  + Math.max(MIN_FEED_PERIOD.toNanos(), recorder.getNanos() / 30))) {
            reader.compareNextWatermark();
          }
        });
  }

  /** Records the copy of {@link #startFeeds}, after the last commit. */
  public void finishFeeds(Consumer<String> progress) throws IOException {
    Objects.requireNonNull(feedReader).recordFinalCopy(progress);
  }

  /** Backs up and exports the whole cluster into temporary directories until the load stops. */
  public void startBackups(SplittableRandom random) {
    copyReaders.add(new CopyReader(this, recorder, random, BackupFiles::new));
    copyReaders.add(new CopyReader(this, recorder, random, ExportFile::new));
    startLoop(
        () -> {
          copyReaders.forEach(CopyReader::readNextCopy);
          // Each copy adds all keys to the record, so the period grows with their count.
          sleepUntil(
              recorder.getNanos() + Math.max(MIN_BACKUP_PERIOD.toNanos(), recorder.getNanos() / 7));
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
            requestMix.runRandomRequest(pickSession(random), random);
          }
        };
    Threads.joinAll(List.of(Threads.startThread(recorder, requests)));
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

  private void startLoop(Runnable step, Duration delay) {
    startLoop(
        () -> {
          step.run();
          sleepUntil(recorder.getNanos() + delay.toNanos());
        });
  }

  /** Reads and writes each data shard once. During an outage, the workers are mostly blocked. */
  public void probeShards() {
    OutageProbes.probeShards(sessions, recorder);
  }

  public ClusterStatus getClusterStatus() {
    return sessions.getFirst().getDatabase().getClusterStatus();
  }

  /** Waits for the requests in progress. */
  public void stop() {
    isStopped = true;
    Threads.joinAll(threads);
    timeDoubtProbe.close();
  }

  /** Queries the outcomes again and reads all keys. Gives up after {@code timeout}. */
  public void runFinalPhase(Duration timeout, Consumer<String> progress) {
    new FinalPhase(this, recorder, timeout, progress).run();
  }

  /** Restores the last backup and imports the last export, each into a new temporary cluster. */
  public void loadLastCopies(Consumer<String> progress) {
    CopyLoader loader = new CopyLoader(this, recorder, idempotentRequests, progress);
    copyReaders.forEach(reader -> reader.findLastCopy().ifPresent(loader::loadCopy));
  }

  Session connectSession(Consumer<Attempt> attemptListener) {
    return new Session(
        createSessionNumber(),
        Session.connectDatabase(connectString, recorder),
        namespace,
        recorder,
        attemptListener);
  }

  CopyRecorder createCopyRecorder(String workload, long beginNanos) {
    return new CopyRecorder(
        recorder, sessions.getFirst().getKeySpace(), createSessionNumber(), workload, beginNanos);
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
    copyReaders.forEach(CopyReader::close);
    if (feedReader != null) {
      feedReader.close();
    }
    gatewayCaller.close();
    gateway.close();
    sessions.forEach(Session::close);
  }
}
