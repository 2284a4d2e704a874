package io.intervalkv.simulation.runtime;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.server.peer.SchedulingProbe;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop whose tasks take no simulated time, unless it has a frame cost. */
public final class SimulatedEventLoop implements EventLoop {
  /** Lets other input overtake queued tasks, and makes time pass between dependent tasks. */
  private static final long MAX_WAKEUP_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final int loopIndex;
  private long originNanos;
  private final RandomGenerator programRandom;
  private final RandomGenerator timingRandom;
  private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private final IntrusiveList<ScheduledTask> pendingTimers = new IntrusiveList<>();
  private boolean isWakeupScheduled;
  private long pausedUntilNanos;
  private long stalledUntilNanos;
  private long busyUntilNanos;
  private long frameCostNanos;
  private long busyNanos;
  private int preemptedPercent;
  private int deferredInputCount;
  private @Nullable PacedWrites pacedWrites;

  SimulatedEventLoop(
      SimulatedProcess process, int loopIndex, long originNanos, RandomGenerator programRandom) {
    this.process = process;
    this.scheduler = process.getMachine().getScheduler();
    this.loopIndex = loopIndex;
    this.originNanos = originNanos;
    this.programRandom = programRandom;
    this.timingRandom = scheduler.createRandom();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public long getMonotonicNanos() {
    return originNanos + scheduler.getNowNanos() + process.getMachine().getMonotonicOffsetNanos();
  }

  @Override
  public long getWallClockMicros() {
    return process.getMachine().getWallClockMicros();
  }

  @Override
  public long getBusyNanos() {
    // A charge counts while the loop is busy with it, and not before.
    return busyNanos - Math.clamp(busyUntilNanos - scheduler.getNowNanos(), 0, busyNanos);
  }

  @Override
  public long getCpuNanos() {
    return getBusyNanos() * (100 - preemptedPercent) / 100;
  }

  @Override
  public RandomGenerator getRandom() {
    return programRandom;
  }

  @Override
  public void execute(Runnable task) {
    queuedTasks.add(task);
    if (!isWakeupScheduled) {
      isWakeupScheduled = true;
      scheduler.schedule(timingRandom.nextLong(MAX_WAKEUP_DELAY_NANOS), this::runQueuedTasks);
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    ScheduledTask timer = new ScheduledTask(task);
    pendingTimers.addLast(timer);
    scheduler.schedule(delayNanos, () -> handleInput(timer));
    return timer;
  }

  /** Returns the tasks of the timers that have neither run nor been cancelled. */
  List<Runnable> listTimerTasks() {
    List<Runnable> tasks = new ArrayList<>();
    pendingTimers.forEach(timer -> tasks.add(Objects.requireNonNull(timer.task)));
    return tasks;
  }

  /** Runs {@code input} now. During a pause it runs afterward, in the order of arrival. */
  public void handleInput(Runnable input) {
    if (deferredInputCount == 0 && scheduler.getNowNanos() >= pausedUntilNanos) {
      process.runTask(input);
      return;
    }
    deferredInputCount++;
    execute(
        () -> {
          deferredInputCount--;
          input.run();
        });
  }

  /** Paces the requests of this loop like those of a real session. */
  public void startPacing() {
    pacedWrites = new PacedWrites(this);
  }

  public @Nullable PacedWrites findPacedWrites() {
    return pacedWrites;
  }

  /** Runs nothing for {@code duration}, while the clocks continue. */
  public void pause(Duration duration) {
    stalledUntilNanos = Math.max(stalledUntilNanos, scheduler.getNowNanos() + duration.toNanos());
    pausedUntilNanos = Math.max(pausedUntilNanos, stalledUntilNanos);
  }

  /** Takes {@code duration} from the monotonic clock. Call it at the end of a pause that long. */
  public void rewindMonotonicClock(Duration duration) {
    originNanos -= duration.toNanos();
  }

  /**
   * Returns a probe that only the pauses of this loop delay. A wake-up costs as much as a frame.
   */
  public SchedulingProbe createSchedulingProbe() {
    return (sleepNanos, callback) ->
        scheduler.schedule(
            sleepNanos,
            () -> {
              long delayNanos = Math.max(0, stalledUntilNanos - scheduler.getNowNanos());
              scheduler.schedule(
                  delayNanos,
                  () ->
                      process.runTask(
                          () ->
                              callback.handleWakeup(
                                  delayNanos, frameCostNanos, /* stealRatio= */ 0)));
            });
  }

  /** Limits the capacity of the loop: each received frame keeps it busy for {@code cost}. */
  public void setFrameCost(Duration cost) {
    frameCostNanos = cost.toNanos();
  }

  /** Excludes {@code percent} of all frame costs from the CPU time. Must precede the first cost. */
  public void setPreemptedPercent(int percent) {
    preemptedPercent = percent;
  }

  public void chargeFrames(int frameCount) {
    busyNanos += frameCount * frameCostNanos;
    pausedUntilNanos =
        Math.max(pausedUntilNanos, scheduler.getNowNanos()) + frameCount * frameCostNanos;
    busyUntilNanos = pausedUntilNanos;
  }

  private void runQueuedTasks() {
    if (scheduler.getNowNanos() < pausedUntilNanos) {
      scheduler.schedule(pausedUntilNanos - scheduler.getNowNanos(), this::runQueuedTasks);
      return;
    }
    isWakeupScheduled = false;
    for (int taskCount = queuedTasks.size(); taskCount > 0; taskCount--) {
      process.runTask(queuedTasks.remove());
    }
  }

  @Override
  public String toString() {
    return process.getMachine() + (process.getLoops().size() > 1 ? "/" + loopIndex : "");
  }

  private static final class ScheduledTask extends IntrusiveList.Node<ScheduledTask>
      implements Timer, Runnable {
    private @Nullable Runnable task;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      removeFromList();
      task = null;
    }

    @Override
    public void run() {
      removeFromList();
      if (task != null) {
        task.run();
      }
    }
  }
}
