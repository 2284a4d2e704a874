package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The syncs that the loops of one worker have started in one iteration. They run in parallel, and
 * their completions reach the loops together. That takes at most one wake-up, and the
 * acknowledgements share a packet. Thread-safe. See journal/shared-threads.md.
 */
final class BlockingCallGroup {
  /** After this time, a slow call no longer delays the completions of the others. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** See {@link NettyEventLoop#executeBlocking}. */
  record Call(MovableIoLoop ioLoop, Supplier<Runnable> body, Executor fallback) {}

  private record Completion(MovableIoLoop ioLoop, Runnable task) {}

  private final Call firstCall;
  private final EventLoop.Timer timer;

  // Guarded by this.
  private final List<Completion> completions = new ArrayList<>();
  private int awaitedCount;

  /** Called by the worker of the calls' loops. */
  BlockingCallGroup(List<Call> calls, long minWaitNanos) {
    firstCall = calls.get(0);
    awaitedCount = calls.size();
    timer =
        calls.size() == 1
            ? () -> {}
            : firstCall.ioLoop.loop.schedule(
                Math.max(minWaitNanos, MAX_WAIT_NANOS), this::stopWaiting);
  }

  /** Blocks. Called once for each call of the group, on any thread. */
  void runCall(Call call) {
    Completion completion = new Completion(call.ioLoop, call.body.get());
    synchronized (this) {
      completions.add(completion);
      if (--awaitedCount > 0) {
        return;
      }
      if (awaitedCount == 0) {
        completions.add(new Completion(firstCall.ioLoop, timer::cancel));
      }
    }
    submitCompletions();
  }

  private void stopWaiting() {
    synchronized (this) {
      awaitedCount = 0;
    }
    submitCompletions();
  }

  private void submitCompletions() {
    List<Completion> ready;
    synchronized (this) {
      ready = List.copyOf(completions);
      completions.clear();
    }
    // All are queued before the first wake-up, which may preempt this thread.
    ready.forEach(completion -> completion.ioLoop.addTask(completion.task));
    ready.forEach(completion -> completion.ioLoop.handleNewTask());
  }
}
