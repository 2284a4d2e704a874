package io.intervalkv.bench.worker;

import io.intervalkv.bench.measurement.InFlightRequests;
import io.intervalkv.bench.measurement.Recorder;
import io.intervalkv.bench.measurement.RequestResult;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.workload.ArrivalSchedule;
import io.intervalkv.bench.workload.AttemptObserver;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.BookingGenerator;
import io.intervalkv.bench.workload.HotSet;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.RequestExecutor;
import io.intervalkv.bench.workload.RequestMix;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ReservationRequest;
import io.intervalkv.bench.workload.ShardLayout;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts each request at its scheduled arrival, whether or not earlier requests have ended. */
final class OpenLoopDriver {

  private final ReservationParameters parameters;
  private final long coordinatorStartMillis;
  private final RequestExecutor executor;
  private final Recorder recorder;
  private final @Nullable Recorder unaffectedRecorder;
  private final OverloadedKeys overloadedKeys;
  private final OutageRecorder outageRecorder;
  private final ArrivalSchedule schedule;
  private final RequestMix mix;
  private final InFlightRequests inFlight;

  OpenLoopDriver(
      WorkerSettings settings,
      WorkerSettings.Start start,
      ShardLayout layout,
      RequestExecutor executor,
      Recorder recorder,
      @Nullable Recorder unaffectedRecorder) {
    this.unaffectedRecorder = unaffectedRecorder;
    this.overloadedKeys = settings.overloadedKeys();
    this.parameters = settings.parameters();
    this.coordinatorStartMillis = start.coordinatorStartMillis();
    Timeline timeline = start.timeline();
    outageRecorder =
        new OutageRecorder(settings.outageShardIds(), layout, timeline.warmupSeconds());
    this.executor = executor;
    this.recorder = recorder;
    SplittableRandom random = parameters.createRandom(settings.clientIndex());
    schedule =
        new ArrivalSchedule(
            random.split(),
            settings.rate(),
            timeline.warmupSeconds(),
            timeline.seconds(),
            settings.burst());
    mix = new RequestMix(new BookingGenerator(parameters, layout, settings.clientIndex(), random));
    inFlight =
        InFlightRequests.createForOpenLoop(
            timeline, Math.max(settings.rate(), settings.burst().rate()));
  }

  /** Returns when the last request has ended. */
  void runSchedule() throws InterruptedException {
    for (long arrivalNanos = schedule.generateArrivalNanos();
        arrivalNanos != ArrivalSchedule.END && !inFlight.hasFatalError();
        arrivalNanos = schedule.generateArrivalNanos()) {
      inFlight.waitForArrival(arrivalNanos);
      startRequest(arrivalNanos);
    }
    inFlight.waitForAll();
  }

  OutageRecord createOutageRecord() {
    return outageRecorder.createRecord();
  }

  private void startRequest(long arrivalNanos) {
    long submitNanos = inFlight.getElapsedNanos();
    if (!inFlight.tryAcquirePermit()) {
      recorder.recordResult(arrivalNanos, submitNanos, submitNanos, RequestResult.SHED);
      // A shed request has no keys yet, so it counts against both groups.
      if (unaffectedRecorder != null) {
        unaffectedRecorder.recordResult(arrivalNanos, submitNanos, submitNanos, RequestResult.SHED);
      }
      return;
    }
    long arrivalMillis = coordinatorStartMillis + TimeUnit.NANOSECONDS.toMillis(arrivalNanos);
    HotSet hotSet = computeHotSet(arrivalMillis);
    ReservationRequest request = mix.generateRequest(arrivalNanos, hotSet);
    Recorder secondRecorder =
        unaffectedRecorder == null || isAffected(request, hotSet, arrivalMillis)
            ? null
            : unaffectedRecorder;
    AttemptObserver observer = recorder.createObserver(arrivalNanos);
    inFlight.trackRequest(
        executor
            .executeRequest(
                request,
                secondRecorder == null
                    ? observer
                    : observer.combineWith(secondRecorder.createObserver(arrivalNanos)))
            .thenAccept(
                result -> {
                  long endNanos = inFlight.getElapsedNanos();
                  recorder.recordResult(arrivalNanos, submitNanos, endNanos, result);
                  if (secondRecorder != null) {
                    secondRecorder.recordResult(arrivalNanos, submitNanos, endNanos, result);
                  }
                  outageRecorder.recordResult(
                      request.booking(), arrivalNanos, result.status(), secondRecorder != null);
                  if (result.status() == RequestResult.Status.COMMITTED) {
                    handleCommit(request, arrivalNanos, endNanos, hotSet);
                  }
                }));
  }

  /**
   * Returns whether {@code request} touches an overloaded key or a shard of the outage. The keys of
   * the previous hot set stay overloaded after it has moved, by their queues and by the releases of
   * their bookings.
   */
  private boolean isAffected(ReservationRequest request, HotSet hotSet, long arrivalMillis) {
    return outageRecorder.needsOutageShard(request.booking())
        || overloadedKeys.isTouchedBy(request.booking(), hotSet)
        || (request.isRelease()
            && overloadedKeys.isTouchedBy(
                request.booking(), computeHotSet(arrivalMillis - HotSet.PERIOD_MILLIS)));
  }

  private HotSet computeHotSet(long wallClockMillis) {
    return HotSet.computeHotSet(parameters.seed(), parameters.resourceCount(), wallClockMillis);
  }

  private void handleCommit(
      ReservationRequest request, long arrivalNanos, long endNanos, HotSet hotSet) {
    Booking booking = request.booking();
    recorder.recordWrites(arrivalNanos, booking.getWriteCount(), booking.countHotWrites(hotSet));
    // The queue of a former hottest key drains beside that of the present one, and must not count.
    long endMillis = coordinatorStartMillis + TimeUnit.NANOSECONDS.toMillis(endNanos);
    if (booking.isResourceTaken(hotSet.getResourceIndex(0))
        && computeHotSet(endMillis).equals(hotSet)) {
      recorder.recordHottestKeyCommit(endNanos);
    }
    if (!request.isRelease()) {
      mix.scheduleRelease(booking, arrivalNanos);
    }
  }
}
