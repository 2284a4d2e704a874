package io.intervalkv.bench.worker;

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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Starts each request at its scheduled arrival, whether or not earlier requests have ended. */
final class OpenLoopDriver {
  private static final int MIN_IN_FLIGHT_LIMIT = 100;

  private final ReservationParameters parameters;
  private final long coordinatorStartMillis;
  private final RequestExecutor executor;
  private final Recorder recorder;
  private final @Nullable Recorder unaffectedRecorder;
  private final OverloadedKeys overloadedKeys;
  private final ArrivalSchedule schedule;
  private final RequestMix mix;
  private final int inFlightLimit;
  private final Semaphore inFlightPermits;

  /** The value of {@link System#nanoTime} at the start of the warm-up. */
  private final long originNanos;

  private volatile @Nullable Throwable fatalError;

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
    // One second of arrivals is ten times the latency limit, and outlasts a failover.
    inFlightLimit =
        Math.max(MIN_IN_FLIGHT_LIMIT, Math.max(settings.rate(), settings.burst().rate()));
    inFlightPermits = new Semaphore(inFlightLimit);
    originNanos = Timeline.convertToNanoTime(timeline.startMillis());
  }

  /** Returns when the last request has ended. */
  void runSchedule() throws InterruptedException {
    for (long arrivalNanos = schedule.generateArrivalNanos();
        arrivalNanos != ArrivalSchedule.END && fatalError == null;
        arrivalNanos = schedule.generateArrivalNanos()) {
      for (long waitNanos; (waitNanos = arrivalNanos - getElapsedNanos()) > 0; ) {
        LockSupport.parkNanos(waitNanos);
      }
      startRequest(arrivalNanos);
    }
    inFlightPermits.acquire(inFlightLimit);
    if (fatalError != null) {
      throw new IllegalStateException("a request ended with " + fatalError, fatalError);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last callback keeps any error.
  private void startRequest(long arrivalNanos) {
    long submitNanos = getElapsedNanos();
    if (!inFlightPermits.tryAcquire()) {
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
    executor
        .executeRequest(
            request,
            secondRecorder == null
                ? observer
                : observer.combineWith(secondRecorder.createObserver(arrivalNanos)))
        .thenAccept(
            result -> {
              long endNanos = getElapsedNanos();
              recorder.recordResult(arrivalNanos, submitNanos, endNanos, result);
              if (secondRecorder != null) {
                secondRecorder.recordResult(arrivalNanos, submitNanos, endNanos, result);
              }
              if (result.status() == RequestResult.Status.COMMITTED) {
                handleCommit(request, arrivalNanos, hotSet);
              }
            })
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                fatalError = error;
              }
              inFlightPermits.release();
            });
  }

  /**
   * Returns whether {@code request} touches an overloaded key. The keys of the previous hot set
   * stay overloaded after it has moved, by their queues and by the releases of their bookings.
   */
  private boolean isAffected(ReservationRequest request, HotSet hotSet, long arrivalMillis) {
    return overloadedKeys.isTouchedBy(request.booking(), hotSet)
        || (request.isRelease()
            && overloadedKeys.isTouchedBy(
                request.booking(), computeHotSet(arrivalMillis - HotSet.PERIOD_MILLIS)));
  }

  private HotSet computeHotSet(long wallClockMillis) {
    return HotSet.computeHotSet(parameters.seed(), parameters.resourceCount(), wallClockMillis);
  }

  private void handleCommit(ReservationRequest request, long arrivalNanos, HotSet hotSet) {
    Booking booking = request.booking();
    recorder.recordWrites(arrivalNanos, booking.getWriteCount(), booking.countHotWrites(hotSet));
    if (!request.isRelease()) {
      mix.scheduleRelease(booking, arrivalNanos);
    }
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }
}
