package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.cluster.Release;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run of a program on a {@link Machine}. None of its tasks runs after it has stopped. */
public final class SimulatedProcess {
  private final Machine machine;
  private final Release release;
  private final List<SimulatedEventLoop> loops = new ArrayList<>();
  private final List<Runnable> stopListeners = new ArrayList<>();
  private final List<Object> roots = new ArrayList<>();
  private Predicate<Throwable> exceptionHandler = _ -> false;
  private Runnable taskGuard = () -> {};
  private long pauseStartNanos;
  private long pauseEndNanos;
  private boolean isRunning = true;

  public SimulatedProcess(Machine machine, int loopCount) {
    this(machine, loopCount, machine.getScheduler()::createRandom);
  }

  /**
   * @param generators determine the monotonic clock and the random numbers of the program
   */
  public SimulatedProcess(Machine machine, int loopCount, Supplier<RandomGenerator> generators) {
    this.machine = machine;
    this.release = machine.getRelease();
    long originNanos = generators.get().nextLong(1, 1L << 50);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      loops.add(new SimulatedEventLoop(this, loopIndex, originNanos, generators.get()));
    }
  }

  public Machine getMachine() {
    return machine;
  }

  public Release getRelease() {
    return release;
  }

  public List<SimulatedEventLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** Declares that {@code root} stays in the heap for as long as this process runs. */
  public void addRoot(Object root) {
    roots.add(root);
  }

  /** Returns the declared roots, and the tasks of all pending timers. */
  public List<Object> listRoots() {
    List<Object> allRoots = new ArrayList<>(roots);
    loops.forEach(loop -> allRoots.addAll(loop.listTimerTasks()));
    return allRoots;
  }

  public void addStopListener(Runnable listener) {
    stopListeners.add(listener);
  }

  /** An exception fails the run unless {@code handler} returns true for it. */
  public void setExceptionHandler(Predicate<Throwable> handler) {
    exceptionHandler = handler;
  }

  /** Pauses all threads, unlike {@link SimulatedEventLoop#pause}. The clocks continue. */
  public void pause(Duration duration) {
    long nowNanos = machine.getScheduler().getNowNanos();
    if (nowNanos > pauseEndNanos) {
      pauseStartNanos = nowNanos;
    }
    pauseEndNanos = Math.max(pauseEndNanos, nowNanos + duration.toNanos());
    loops.forEach(loop -> loop.pause(duration));
  }

  /** Returns the length of the latest pause, including all pauses that overlap it. */
  public long getLastPauseNanos() {
    return pauseEndNanos - pauseStartNanos;
  }

  /** Runs {@code guard} before each task, and at each interval on a thread of its own. */
  public void startTaskGuard(Runnable guard, long intervalNanos) {
    taskGuard = guard;
    runGuardPeriodically(intervalNanos);
  }

  private void runGuardPeriodically(long intervalNanos) {
    runTask(() -> {});
    if (isRunning) {
      long remainingPauseNanos = pauseEndNanos - machine.getScheduler().getNowNanos();
      machine
          .getScheduler()
          .schedule(
              remainingPauseNanos > 0 ? remainingPauseNanos : intervalNanos,
              () -> runGuardPeriodically(intervalNanos));
    }
  }

  public void stop() {
    if (isRunning) {
      isRunning = false;
      stopListeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code task} as one of this process's threads. */
  void runTask(Runnable task) {
    if (!isRunning) {
      return;
    }
    try {
      // During a pause, only the disk continues its operations.
      if (machine.getScheduler().getNowNanos() >= pauseEndNanos) {
        taskGuard.run();
      }
      task.run();
      machine.getScheduler().reportTaskEnd(this);
    } catch (SimulationFailure failure) {
      throw failure;
    } catch (RuntimeException | Error exception) {
      if (!exceptionHandler.test(exception)) {
        throw new SimulationFailure(machine + " threw " + exception, exception);
      }
    }
  }
}
