package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.ClientResourceUse;
import io.intervalkv.bench.measurement.ClusterMonitor;
import io.intervalkv.bench.measurement.InFlightRequests;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.workload.ArrivalSchedule;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.client.Database;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates the requests of one run in this process, and measures it and the servers meanwhile. */
public final class InProcessLoad {

  /** A request that has not been sent yet. */
  public record Request(
      Recorder recorder, Function<AttemptObserver, CompletableFuture<RequestResult>> sender) {}

  private final Timeline timeline;
  private final int rate;
  private final int clientCount;
  private final InFlightRequests inFlight;

  /**
   * @param clientCount the concurrent requests of a closed loop, or 0 for an open loop at {@code
   *     rate}
   */
  public InProcessLoad(Timeline timeline, int rate, int clientCount) {
    this.timeline = timeline;
    this.rate = rate;
    this.clientCount = clientCount;
    inFlight =
        clientCount > 0
            ? new InFlightRequests(timeline, clientCount)
            : InFlightRequests.createForOpenLoop(timeline, rate);
  }

  /**
   * Returns when the last request has ended. Calls {@code requestSource} on this thread.
   *
   * @param monitor null if another machine measures the servers
   */
  public ClientResourceUse runRequests(
      List<Database> sessions,
      @Nullable ClusterMonitor monitor,
      RandomGenerator random,
      Supplier<Request> requestSource)
      throws IOException, InterruptedException {
    CompletableFuture<ClientResourceUse> use = ClientResourceUse.measureUse(sessions, timeline);
    BackgroundTask<Boolean> polling =
        monitor == null ? null : BackgroundTask.startStatusPolling(monitor, timeline);
    if (clientCount > 0) {
      runClosedLoop(requestSource);
    } else {
      runOpenLoop(random, requestSource);
    }
    inFlight.waitForAll();
    if (polling != null) {
      polling.waitForResult();
    }
    return use.join();
  }

  private void runClosedLoop(Supplier<Request> requestSource) throws InterruptedException {
    while (System.currentTimeMillis() < timeline.getEndMillis() && !inFlight.hasFatalError()) {
      inFlight.acquirePermit();
      startRequest(requestSource.get(), inFlight.getElapsedNanos());
    }
  }

  private void runOpenLoop(RandomGenerator random, Supplier<Request> requestSource) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(random, rate, timeline.warmupSeconds(), timeline.seconds());
    for (long arrivalNanos;
        !inFlight.hasFatalError()
            && (arrivalNanos = schedule.generateArrivalNanos()) != ArrivalSchedule.END; ) {
      Request request = requestSource.get();
      inFlight.waitForArrival(arrivalNanos);
      if (inFlight.tryAcquirePermit()) {
        startRequest(request, arrivalNanos);
      } else {
        request
            .recorder()
            .recordResult(
                arrivalNanos,
                inFlight.getElapsedNanos(),
                inFlight.getElapsedNanos(),
                RequestResult.SHED);
      }
    }
  }

  private void startRequest(Request request, long arrivalNanos) {
    long submitNanos = inFlight.getElapsedNanos();
    Recorder recorder = request.recorder();
    inFlight.trackRequest(
        request
            .sender()
            .apply(recorder.createObserver(arrivalNanos))
            .thenAccept(
                result ->
                    recorder.recordResult(
                        arrivalNanos, submitNanos, inFlight.getElapsedNanos(), result)));
  }
}
