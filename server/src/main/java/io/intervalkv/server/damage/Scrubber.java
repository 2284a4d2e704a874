package io.intervalkv.server.damage;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Verifies all files of one loop at a limited rate, in repeated passes. Confined to the loop. */
final class Scrubber {
  private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The state or the log. It handles the damage that it finds. */
  interface Target {
    /** Passes an empty result to {@code callback} if damage ends the pass over this target. */
    void scrubFile(ScrubPosition position, Consumer<Optional<ScrubStep>> callback);
  }

  private final EventLoop loop;
  private final LoopRecord record;
  private final Target state;
  private final Target log;
  private final long bytesPerSecond;

  private ScrubProgress progress;

  /** The record gets no progress of such a pass, so a restart does not complete it either. */
  private boolean hasPassSkippedFiles;

  private long nextSaveNanos;
  private long verifiedBytes;

  Scrubber(EventLoop loop, LoopRecord record, Target state, Target log, long bytesPerSecond) {
    this.loop = loop;
    this.record = record;
    this.state = state;
    this.log = log;
    this.bytesPerSecond = bytesPerSecond;
    progress = record.scrubProgress;
    nextSaveNanos = loop.getMonotonicNanos() + SAVE_INTERVAL_NANOS;
    loop.schedule(START_DELAY_NANOS, this::startStep);
  }

  long getVerifiedBytes() {
    return verifiedBytes;
  }

  private void startStep() {
    (progress.isInLog() ? log : state).scrubFile(progress.position(), this::finishStep);
  }

  private void finishStep(Optional<ScrubStep> result) {
    ScrubStep step = result.orElse(ScrubStep.END);
    verifiedBytes += step.verifiedBytes();
    boolean isPassComplete = progress.isInLog() && step.nextPosition() == null;
    progress = progress.advanceBy(step, loop.getWallClockMicros());
    hasPassSkippedFiles |= result.isEmpty();
    record.scrubProgress = hasPassSkippedFiles ? record.scrubProgress.restartPass() : progress;
    if (isPassComplete) {
      progress = record.scrubProgress;
      hasPassSkippedFiles = false;
    }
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
