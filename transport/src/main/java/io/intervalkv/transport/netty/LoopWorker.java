package io.intervalkv.transport.netty;

import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;

/**
 * Runs the iterations of any number of loops on one thread. They share each wake-up and each socket
 * write, and pass input to each other without a queue. Each loop has a worker of its own, which
 * sleeps while the {@link LoopBalancer} lets another one run that loop. See
 * journal/shared-threads.md.
 */
final class LoopWorker implements ThreadAwareExecutor {
  final DeferringIoHandler ioHandler;
  final WorkerLoad load = new WorkerLoad();

  private final MovableIoLoop homeLoop;
  private final WorkerThreads threads;
  private final WaitContext waitContext = new WaitContext();
  private final List<MovableIoLoop> loops = new ArrayList<>();
  private final Queue<MovableIoLoop> arrivingLoops = new ConcurrentLinkedQueue<>();
  private final List<BlockingCallGroup.Call> blockingCalls = new ArrayList<>();

  private boolean isBalancingDue;
  private boolean isSplitRequested;

  /** Guarded by this. */
  private boolean isClosed;

  LoopWorker(MovableIoLoop homeLoop, ThreadFactory threadFactory) {
    this.homeLoop = homeLoop;
    this.threads = new WorkerThreads(threadFactory, this::runStep);
    this.ioHandler = new DeferringIoHandler(this);
  }

  void startThread() {
    arrivingLoops.add(homeLoop);
    threads.startThread();
  }

  /** Called on any thread. */
  void wakeUp() {
    ioHandler.wakeUp();
  }

  @Override
  public boolean isExecutorThread(Thread thread) {
    return threads.isRunner(thread);
  }

  /** Netty's handlers call this only from other threads, which use no registration. */
  @Override
  public void execute(Runnable task) {
    homeLoop.execute(task);
  }

  /** Returns each loop to its own worker after the present iteration, for at least a second. */
  void requestSplit() {
    isSplitRequested = true;
  }

  /** See {@link NettyEventLoop#executeBlocking}. */
  void addBlockingCall(BlockingCallGroup.Call call) {
    blockingCalls.add(call);
    // With short rounds, a log that waited for the others would start its next batch too late.
    if (!mayBlock() && (loops.size() == 1 || !isDeferring())) {
      startBlockingCalls(/* mayRunInline= */ false);
    }
  }

  /** The input of a worker that runs a whole follower can wait, because it needs a sync too. */
  private boolean mayBlock() {
    if (isSplitRequested || loops.size() < homeLoop.loop.group.getLoopCount()) {
      return false;
    }
    for (MovableIoLoop ioLoop : loops) {
      if (ioLoop.loop.poller.hasRecentRound()) {
        return false;
      }
    }
    return true;
  }

  private void runStep() {
    try {
      if (!blockingCalls.isEmpty()) {
        startBlockingCalls(mayBlock() && threads.prepareStandby());
      } else if (loops.contains(homeLoop) && homeLoop.isShuttingDown()) {
        terminate();
      } else {
        balanceLoopsIfDue();
        moveLoops();
        ioHandler.handleInput(waitContext, isDeferring());
        runIteration();
      }
    } catch (Throwable error) {
      homeLoop.loop.reportFatalError(error);
    }
  }

  private void startBlockingCalls(boolean mayRunInline) {
    List<BlockingCallGroup.Call> calls = List.copyOf(blockingCalls);
    blockingCalls.clear();
    BlockingCallGroup group = new BlockingCallGroup(calls, homeLoop.loop.group.minWriteDelayNanos);
    for (BlockingCallGroup.Call call : calls.subList(mayRunInline ? 1 : 0, calls.size())) {
      call.fallback().execute(() -> group.runCall(call));
    }
    if (mayRunInline) {
      threads.runBlockingCall(() -> group.runCall(calls.get(0)));
    }
  }

  private boolean isDeferring() {
    for (MovableIoLoop ioLoop : loops) {
      if (ioLoop.loop.poller.isDeferring()) {
        return true;
      }
    }
    return false;
  }

  /** All loops finish a phase before the next one starts, so that they share the socket writes. */
  private void runIteration() {
    if (loops.isEmpty()) {
      return;
    }
    long startNanos = Long.MAX_VALUE;
    for (MovableIoLoop ioLoop : loops) {
      startNanos = Math.min(startNanos, ioLoop.loop.startBusyPeriod());
    }
    for (MovableIoLoop ioLoop : loops) {
      ioLoop.loop.runTasks(startNanos);
    }
    if (loops.size() > 1) {
      loops.forEach(ioLoop -> ioLoop.loop.writeScheduler.publishOutput());
      loops.forEach(ioLoop -> ioLoop.loop.writeScheduler.writeDueOutput());
    }
    long endNanos = startNanos;
    for (MovableIoLoop ioLoop : loops) {
      endNanos = ioLoop.loop.finishIteration(/* mayPace= */ true);
    }
    loops.get(0).loop.pauseAfterIteration(endNanos - startNanos);
    if (homeLoop.loop.group.balancer.isEnabled() && load.recordIteration(startNanos, endNanos)) {
      isBalancingDue = true;
    }
  }

  private void balanceLoopsIfDue() {
    if (!isBalancingDue && !isSplitRequested) {
      return;
    }
    LoopWorker target =
        isSplitRequested ? null : homeLoop.loop.group.balancer.selectWorker(this, loops.size());
    isBalancingDue = false;
    isSplitRequested = false;
    if (target == null) {
      load.discardSamples();
      sendGuestsHome();
    } else if (target != this) {
      List.copyOf(loops).forEach(ioLoop -> sendLoop(ioLoop, target));
    }
  }

  private void moveLoops() {
    for (MovableIoLoop ioLoop; (ioLoop = arrivingLoops.poll()) != null; ) {
      loops.add(ioLoop);
      ioLoop.attachWorker(this);
    }
    for (int index = loops.size() - 1; index >= 0; index--) {
      MovableIoLoop ioLoop = loops.get(index);
      if (ioLoop != homeLoop && ioLoop.isShuttingDown()) {
        sendLoop(ioLoop, ioLoop.homeWorker);
      }
    }
  }

  private void sendGuestsHome() {
    for (MovableIoLoop ioLoop : List.copyOf(loops)) {
      if (ioLoop != homeLoop) {
        sendLoop(ioLoop, ioLoop.homeWorker);
      }
    }
  }

  private void sendLoop(MovableIoLoop ioLoop, LoopWorker target) {
    loops.remove(ioLoop);
    ioLoop.detachWorker();
    // A worker closes only while it has its own loop.
    if (!target.tryAddLoop(ioLoop)) {
      ioLoop.homeWorker.tryAddLoop(ioLoop);
    }
  }

  private synchronized boolean tryAddLoop(MovableIoLoop ioLoop) {
    if (!isClosed) {
      arrivingLoops.add(ioLoop);
      wakeUp();
    }
    return !isClosed;
  }

  private void terminate() {
    synchronized (this) {
      isClosed = true;
    }
    try {
      moveLoops();
      sendGuestsHome();
      homeLoop.closeChannels();
      homeLoop.rejectLaterTasks();
      while (homeLoop.hasQueuedTasks()) {
        runIteration();
      }
      homeLoop.discardTimers();
      homeLoop.closeChannels();
    } finally {
      threads.stopThreads();
      ioHandler.close();
      homeLoop.completeTermination();
    }
  }

  /** Tells Netty's handlers for how long they may wait. */
  private final class WaitContext implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      for (MovableIoLoop ioLoop : loops) {
        if (ioLoop.hasQueuedTasks() || ioLoop.isShuttingDown()) {
          return false;
        }
      }
      return arrivingLoops.isEmpty() && delayNanos(System.nanoTime()) > 0;
    }

    @Override
    public long deadlineNanos() {
      long deadlineNanos = findFirstTimerNanos();
      return deadlineNanos == Long.MAX_VALUE ? -1 : deadlineNanos;
    }

    @Override
    public long delayNanos(long systemNanos) {
      long nowNanos = systemNanos - Ticker.systemTicker().initialNanoTime();
      return Math.max(0, findFirstTimerNanos() - nowNanos);
    }

    private long findFirstTimerNanos() {
      long deadlineNanos = Long.MAX_VALUE;
      for (MovableIoLoop ioLoop : loops) {
        deadlineNanos = Math.min(deadlineNanos, ioLoop.getFirstTimerDeadlineNanos());
      }
      return deadlineNanos;
    }
  }
}
