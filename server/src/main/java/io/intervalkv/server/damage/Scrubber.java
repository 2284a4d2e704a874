package io.intervalkv.server.damage;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Verifies all files of one loop at a limited rate, in repeated passes. Confined to the loop. */
final class Scrubber {
  private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The state or the log. It handles the damage that it finds. */
  interface Target {
    void scrubFile(ScrubPosition position, Consumer<ScrubStep> callback);
  }

  private final EventLoop loop;
  private final LoopRecord record;
  private final Target state;
  private final Target log;
  private final long bytesPerSecond;

  private long nextSaveNanos;
  private long verifiedBytes;

  Scrubber(EventLoop loop, LoopRecord record, Target state, Target log, long bytesPerSecond) {
    this.loop = loop;
    this.record = record;
    this.state = state;
    this.log = log;
    this.bytesPerSecond = bytesPerSecond;
    nextSaveNanos = loop.getMonotonicNanos() + SAVE_INTERVAL_NANOS;
    loop.schedule(START_DELAY_NANOS, this::startStep);
  }

  long getVerifiedBytes() {
    return verifiedBytes;
  }

  private void startStep() {
    ScrubProgress progress = record.scrubProgress;
    (progress.isInLog() ? log : state).scrubFile(progress.position(), this::finishStep);
  }

  private void finishStep(ScrubStep step) {

    verifiedBytes += step.verifiedBytes();
    boolean isPassComplete = record.scrubProgress.isInLog() && step.nextPosition() == null;
    record.scrubProgress = record.scrubProgress.advanceBy(step, loop.getWallClockMicros());
    long nowNanos = loop.getMonotonicNanos();
    loop.schedule(
        isPassComplete
            ? PASS_DELAY_NANOS
            : TimeUnit.SECONDS.toNanos(step.verifiedBytes()) / bytesPerSecond,
        this::startStep);
    if (isPassComplete || nowNanos >= nextSaveNanos) {
      nextSaveNanos = nowNanos + SAVE_INTERVAL_NANOS;
      record.saveFile(() -> {});
    }
  }
}
