package io.intervalkv.transport.diagnostics;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.Arrays;

/** A sum of nanoseconds for each {@link Stage}. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box the sums.
public final class StageDurations implements Encodable {
  private static final int STAGE_COUNT = Stage.values().length;

  private final long[] stageNanos = new long[STAGE_COUNT];

  public long getNanos(Stage stage) {
    return stageNanos[stage.ordinal()];
  }

  public long sumNanos() {
    long totalNanos = 0;
    for (long nanos : stageNanos) {
      totalNanos += nanos;
    }
    return totalNanos;
  }

  /** Returns whether each duration is between the inclusive bounds. */
  public boolean isWithinRange(long minNanos, long maxNanos) {
    for (long nanos : stageNanos) {
      if (nanos < minNanos || nanos > maxNanos) {
        return false;
      }
    }
    return true;
  }

  public void addNanos(Stage stage, long nanos) {
    stageNanos[stage.ordinal()] += nanos;
  }

  /** Adds each duration of {@code other}, multiplied by {@code factor}. */
  public void addDurations(StageDurations other, double factor) {
    for (int index = 0; index < STAGE_COUNT; index++) {
      stageNanos[index] += (long) (other.stageNanos[index] * factor);
    }
  }

  /** Replaces negative durations, which coarse clocks can cause, with 0. */
  StageDurations copyDurations() {
    StageDurations copy = new StageDurations();
    Arrays.setAll(copy.stageNanos, index -> Math.max(0, stageNanos[index]));
    return copy;
  }

  @Override
  public void encode(BinaryWriter writer) {
    for (long nanos : stageNanos) {
      writer.writeLong(nanos);
    }
  }

  static StageDurations decode(BinaryReader reader) {
    StageDurations durations = new StageDurations();
    Arrays.setAll(durations.stageNanos, index -> reader.readLong());
    return durations;
  }
}
