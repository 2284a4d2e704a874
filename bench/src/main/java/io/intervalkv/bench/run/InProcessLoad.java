package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.workload.ArrivalSchedule;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.Database;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates the requests of one run in this process, and measures it and the servers meanwhile. */
public final class InProcessLoad {
  private static final int MIN_IN_FLIGHT_LIMIT = 100;

  /** A request that has not been sent yet. */
  public record Request(
      Recorder recorder, Function<AttemptObserver, CompletableFuture<RequestResult>> sender) {}

  private final Timeline timeline;
  private final int rate;
  private final int clientCount;
  private final int inFlightLimit;
  private final Semaphore inFlightPermits;
  private final long originNanos;
  private volatile @Nullable Throwable fatalError;

  /**
   * @param clientCount the concurrent requests of a closed loop, or 0 for an open loop at {@code
   *     rate}
   */
  public InProcessLoad(Timeline timeline, int rate, int clientCount) {
    this.timeline = timeline;
    this.rate = rate;
    this.clientCount = clientCount;
    inFlightLimit = clientCount > 0 ? clientCount : Math.max(MIN_IN_FLIGHT_LIMIT, rate);
    inFlightPermits = new Semaphore(inFlightLimit);
    originNanos = Timeline.convertToNanoTime(timeline.startMillis());
  }

  /** Returns when the last request has ended. Calls {@code requestSource} on this thread. */
  public ClientResourceUse runRequests(
      List<Database> sessions,
      ClusterMonitor monitor,
      RandomGenerator random,
      Supplier<Request> requestSource)
      throws InterruptedException, ExecutionException {
    CompletableFuture<ClientResourceUse> use = ClientResourceUse.measureUse(sessions, timeline);
    FutureTask<Boolean> sampling =
        new FutureTask<>(
            () -> {
              monitor.measureServers(timeline);
              return true;
            });
    Thread.ofPlatform().daemon().name("cluster-monitor").start(sampling);
    if (clientCount > 0) {
      runClosedLoop(requestSource);
    } else {
      runOpenLoop(random, requestSource);
    }
    inFlightPermits.acquire(inFlightLimit);
    if (fatalError != null) {
      throw new IllegalStateException("a request ended with " + fatalError, fatalError);
    }
    sampling.get();
    return use.get();
  }

  private void runClosedLoop(Supplier<Request> requestSource) throws InterruptedException {
    while (System.currentTimeMillis() < timeline.getEndMillis() && fatalError == null) {
      inFlightPermits.acquire();
      startRequest(requestSource.get(), getElapsedNanos());
    }
  }

  private void runOpenLoop(RandomGenerator random, Supplier<Request> requestSource) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(random, rate, timeline.warmupSeconds(), timeline.seconds());
    for (long arrivalNanos;
        fatalError == null
            && (arrivalNanos = schedule.generateArrivalNanos()) != ArrivalSchedule.END; ) {
      Request request = requestSource.get();
      for (long waitNanos; (waitNanos = arrivalNanos - getElapsedNanos()) > 0; ) {
        LockSupport.parkNanos(waitNanos);
      }
      if (inFlightPermits.tryAcquire()) {
        startRequest(request, arrivalNanos);
      } else {
        request
            .recorder()
            .recordResult(arrivalNanos, getElapsedNanos(), getElapsedNanos(), RequestResult.SHED);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last callback keeps any error.
  private void startRequest(Request request, long arrivalNanos) {
    long submitNanos = getElapsedNanos();
    Recorder recorder = request.recorder();
    request
        .sender()
        .apply(recorder.createObserver(arrivalNanos))
        .thenAccept(
            result -> recorder.recordResult(arrivalNanos, submitNanos, getElapsedNanos(), result))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                fatalError = error;
              }
              inFlightPermits.release();
            });
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }
}
