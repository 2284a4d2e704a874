package io.intervalkv.client.internal.future;

import io.intervalkv.client.internal.future.OpenCalls.Call;
import io.intervalkv.transport.netty.SessionIoLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the deadlock of a session whose event loop waits in application code. It first fails the
 * calls that were made on the loop, then interrupts the loop's thread, and then fails every call
 * until the loop runs again. One thread samples the loops of all sessions.
 *
 * <p>Durations are sums of the intervals of those samples that find the loop in application code.
 * So neither a pause of the process nor a delay in the client's own code counts.
 */
public final class LoopWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopWatchdog.class);
  private static final long SAMPLE_INTERVAL_MILLIS = 250;
  private static final long LOOP_CALL_FAILURE_MILLIS = 1000;
  private static final long INTERRUPT_MILLIS = 2000;
  private static final long ALL_CALL_FAILURE_MILLIS = 3000;

  /** What a sample of a runnable thread counts, because that thread may only lack a core. */
  private static final long RUNNABLE_SAMPLE_MILLIS = SAMPLE_INTERVAL_MILLIS / 10;

  /** A busy loop is runnable too, so only a probe task reveals a busy wait. */
  private static final int SAMPLES_PER_PROBE = 8;

  /** How long the loop gets to resume before more calls fail. */
  private static final long RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The sampling thread runs while this is not empty. Changes hold its lock. */
  private static final Set<LoopWatchdog> WATCHDOGS = ConcurrentHashMap.newKeySet();

  private final SessionIoLoop loop;
  private final OpenCalls calls;
  private long sampleCount;
  private boolean isProbePending;
  private long blockedMillis;

  /** Not null from the detection of a blocked loop until the loop has run the probe task. */
  private volatile @Nullable IllegalStateException failure;

  private LoopWatchdog(SessionIoLoop loop, OpenCalls calls) {
    this.loop = loop;
    this.calls = calls;
  }

  /** The watchdog ends with {@code loop}. */
  public static void watchLoop(SessionIoLoop loop, OpenCalls calls) {
    synchronized (WATCHDOGS) {
      if (WATCHDOGS.isEmpty()) {
        startThread("intervalkv-watchdog", LoopWatchdog::sampleLoops);
      }
      WATCHDOGS.add(new LoopWatchdog(loop, calls));
    }
  }

  private static void sampleLoops() {
    while (true) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MILLIS));
      synchronized (WATCHDOGS) {
        WATCHDOGS.removeIf(watchdog -> watchdog.loop.isTerminated());
        if (WATCHDOGS.isEmpty()) {
          return;
        }
      }
      try {
        WATCHDOGS.forEach(LoopWatchdog::sampleLoop);
      } catch (RejectedExecutionException exception) {
        // A loop has just terminated.
      } catch (RuntimeException | OutOfMemoryError error) {
        LOGGER.error("The watchdog could not sample the client's event loops", error);
      }
    }
  }

  private synchronized void sampleLoop() {
    Thread loopThread = loop.getRunningThread();
    if (loopThread == null || loop.isShutdown()) {
      return;
    }
    boolean isWaiting = loopThread.getState() != Thread.State.RUNNABLE;
    if (isProbePending) {
      sampleStack(loopThread);
    } else if (isWaiting || ++sampleCount % SAMPLES_PER_PROBE == 0) {
      if (!calls.listCalls().isEmpty()) {
        loop.execute(this::finishProbe);
        isProbePending = true;
      }
    }
  }

  private synchronized void finishProbe() {
    if (blockedMillis >= INTERRUPT_MILLIS) {
      Thread.interrupted(); // Later callbacks must not see the watchdog's interrupt.
    }
    isProbePending = false;
    blockedMillis = 0;
    failure = null;
  }

  private void sampleStack(Thread loopThread) {
    Thread.State state = loopThread.getState();
    StackTraceElement[] stackTrace = loopThread.getStackTrace();
    boolean isParked = state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
    StackTraceElement frame = LoopStack.findBlockingFrame(stackTrace, isParked);
    // The state may belong to another stack, and the stack to another session's loop.
    if (frame == null
        || loopThread.getState() != state
        || !loopThread.equals(loop.getRunningThread())) {
      return;
    }
    blockedMillis +=
        state == Thread.State.RUNNABLE ? RUNNABLE_SAMPLE_MILLIS : SAMPLE_INTERVAL_MILLIS;
    if (blockedMillis >= LOOP_CALL_FAILURE_MILLIS) {
      IllegalStateException error =
          new IllegalStateException(
              "an asynchronous body or a callback blocks the client's event loop at "
                  + frame
                  + ", so a wait for a future of the session would deadlock; use thenCompose");
      error.setStackTrace(stackTrace);
      handleBlockedLoop(loopThread, error);
    }
  }

  private void handleBlockedLoop(Thread loopThread, IllegalStateException error) {
    if (failure == null) {
      // The loop may be blocked on the log's lock.
      startThread("intervalkv-watchdog-log", () -> LOGGER.error("A session is blocked", error));
    }
    failure = error;
    if (blockedMillis >= INTERRUPT_MILLIS) {
      loopThread.interrupt();
    }
    List<Call> failedCalls =
        calls.listCalls().stream()
            .filter(call -> call.isFromLoop || blockedMillis >= ALL_CALL_FAILURE_MILLIS)
            .toList();
    if (!failedCalls.isEmpty()) {
      // The callbacks of these calls may block too.
      startThread("intervalkv-watchdog-callbacks", () -> failCalls(failedCalls));
    }
  }

  /** Begins with the newest call, for which the loop most likely waits, and stops if it resumes. */
  private void failCalls(List<Call> failedCalls) {
    for (int count = 1; count <= failedCalls.size(); count++) {
      IllegalStateException error = failure;
      if (error == null) {
        return;
      }
      failedCalls.get(failedCalls.size() - count).failCall(error);
      if (Integer.bitCount(count) == 1) {
        LockSupport.parkNanos(RESUME_NANOS);
      }
    }
  }

  private static void startThread(String name, Runnable task) {
    Thread thread = new Thread(null, task, name, 0, false);
    thread.setDaemon(true);
    thread.start();
  }
}
