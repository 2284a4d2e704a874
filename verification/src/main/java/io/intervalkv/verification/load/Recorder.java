package io.intervalkv.verification.load;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Coverage;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.RecordFormat;
import io.intervalkv.verification.history.ViolationKind;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Owns the clock of a run, and appends events to its record. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private static final Duration STALL_PROBE_PERIOD = Duration.ofMillis(20);
  private static final Duration WRITE_PERIOD = Duration.ofMillis(20);
  private static final int MAX_STACK_FRAME_COUNT = 30;
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long originNanos = System.nanoTime();
  private final Writer writer;
  private final Queue<String> pendingLines = new ConcurrentLinkedQueue<>();
  private final Set<String> writtenKeys = ConcurrentHashMap.newKeySet();
  private final AtomicLongArray statusCounts = new AtomicLongArray(Attempt.Status.values().length);
  private final Map<Thread, Event.LateCall> pendingCalls = new ConcurrentHashMap<>();
  private final Coverage coverage = new Coverage();
  private volatile long warmUpEndNanos = Long.MAX_VALUE;
  private volatile boolean isClosed;
  private @Nullable IOException writeFailure;

  public Recorder(Writer writer) {
    this.writer = writer;
    // The client cannot delay a platform thread, so it cannot cause a stall that excuses its calls.
    Thread.ofPlatform().daemon().name("stall-detector").start(this::recordStalls);
    Thread.ofPlatform().daemon().name("record-writer").start(this::writeLinesUntilClosed);
  }

  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  /**
   * Appends {@code event} without blocking, because a wait for the compression of a large event
   * would count as the latency of a call. {@link #flush} and {@link #close} report a failure to
   * write it.
   */
  @SuppressWarnings("EnumOrdinal")
  public void record(Event event) {
    if (event instanceof Attempt attempt) {
      statusCounts.incrementAndGet(attempt.status().ordinal());
      attempt.writes().forEach(write -> writtenKeys.add(write.key()));
      coverage.addAttempt(attempt, attempt.status() == Attempt.Status.COMMITTED, warmUpEndNanos);
    } else if (event instanceof Event.WarmUpEnd end) {
      warmUpEndNanos = end.timeNanos();
    }
    pendingLines.add(RecordFormat.formatEvent(event) + "\n");
  }

  private void writeLinesUntilClosed() {
    while (!isClosed) {
      writePendingLines();
      Threads.sleep(WRITE_PERIOD);
    }
  }

  private synchronized void writePendingLines() {
    try {
      for (String line = pendingLines.poll();
          line != null && !isClosed;
          line = pendingLines.poll()) {
        writer.write(line);
      }
    } catch (IOException exception) {
      writeFailure = exception;
    }
  }

  public void recordAnomaly(ViolationKind kind, String detail) {
    record(new Event.Anomaly(getNanos(), kind, detail));
  }

  /** Records an exception that the documentation of the client does not allow. */
  void recordUnexpected(Throwable exception) {
    recordAnomaly(
        ViolationKind.UNDOCUMENTED_BEHAVIOR,
        exception
            + " at "
            + Arrays.stream(exception.getStackTrace()).limit(MAX_STACK_FRAME_COUNT).toList());
  }

  /** Makes a blocking client call, and records it if it outlasts {@code timeout}. */
  <T> T timeCall(String method, Duration timeout, Supplier<T> call) {
    Thread thread = Thread.currentThread();
    Event.LateCall pending = new Event.LateCall(method, getNanos(), 0, timeout.toNanos());
    Event.LateCall enclosing = pendingCalls.put(thread, pending);
    try {
      return call.get();
    } finally {
      pendingCalls.compute(thread, (_, _) -> enclosing);
      recordIfLate(pending);
    }
  }

  private void recordIfLate(Event.LateCall call) {
    long endNanos = getNanos();
    if (endNanos - call.beginNanos() > call.timeoutNanos()) {
      record(new Event.LateCall(call.method(), call.beginNanos(), endNanos, call.timeoutNanos()));
    }
  }

  private void recordStalls() {
    for (long previousNanos = getNanos(); !isClosed; ) {
      Threads.sleep(STALL_PROBE_PERIOD);
      long nowNanos = getNanos();
      if (nowNanos - previousNanos > MIN_STALL_NANOS) {
        record(new Event.Stall(previousNanos, nowNanos));
      }
      previousNanos = nowNanos;
    }
  }

  /** Returns the keys that any attempt tried to write, in ascending order. */
  List<String> listWrittenKeys() {
    return writtenKeys.stream().sorted().toList();
  }

  @SuppressWarnings("EnumOrdinal")
  public long getAttemptCount(Attempt.Status status) {
    return statusCounts.get(status.ordinal());
  }

  /** Returns whether the attempts so far are too few to pass. */
  public boolean hasCoverageGap() {
    return !coverage.listGaps().isEmpty();
  }

  public synchronized void flush() throws IOException {
    writePendingLines();
    if (writeFailure != null) {
      throw writeFailure;
    }
    writer.flush();
  }

  /** Records the calls that are overdue and have not returned, and closes the record. */
  @Override
  public synchronized void close() throws IOException {
    pendingCalls.values().forEach(this::recordIfLate);
    try (writer) {
      flush();
    } finally {
      isClosed = true;
    }
  }
}
