package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Follows a bound that never decreases, with a delay in {@link RetentionClock elapsed time}.
 *
 * @param boundMicros the bound had reached this value at least one delay ago; 0 at first
 * @param samples the later values of the bound, oldest first
 */
public record DelayedBound(long boundMicros, List<Sample> samples) implements Encodable {
  static final DelayedBound INITIAL = new DelayedBound(0, List.of());

  /** Bounds the sample count. The value is late by up to this fraction of the delay. */
  static final int SAMPLES_PER_DELAY = 32;

  record Sample(long elapsedMicros, long boundMicros) implements Encodable {
    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(elapsedMicros);
      writer.writeLong(boundMicros);
    }

    static Sample decode(BinaryReader reader) {
      return new Sample(reader.readLong(), reader.readLong());
    }
  }

  /** Returns the state at {@code elapsedMicros}, when the bound has reached {@code bound}. */
  public DelayedBound advanceTo(long elapsedMicros, long bound, Duration delay) {
    long delayMicros = TimeUnit.MICROSECONDS.convert(delay);
    long newBoundMicros = boundMicros;
    List<Sample> newSamples = new ArrayList<>(samples);
    while (!newSamples.isEmpty()
        && elapsedMicros - newSamples.getFirst().elapsedMicros() >= delayMicros) {
      newBoundMicros = newSamples.removeFirst().boundMicros();
    }
    if (newSamples.isEmpty()
        || elapsedMicros - newSamples.getLast().elapsedMicros()
            >= delayMicros / SAMPLES_PER_DELAY) {
      newSamples.add(new Sample(elapsedMicros, bound));
    }
    return new DelayedBound(newBoundMicros, newSamples);
  }

  /** Returns the bound below which records are {@code delay} old by both kinds of time. */
  public long computeHorizon(long clusterMicros, Duration delay) {
    return Math.min(boundMicros, clusterMicros - TimeUnit.MICROSECONDS.convert(delay));
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(boundMicros);
    writer.writeList(samples);
  }

  static DelayedBound decode(BinaryReader reader) {
    return new DelayedBound(reader.readLong(), reader.readList(Sample::decode));
  }
}
