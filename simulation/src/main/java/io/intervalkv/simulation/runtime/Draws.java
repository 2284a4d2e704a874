package io.intervalkv.simulation.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random distributions. They use {@link StrictMath}, whose results are equal on all machines. */
public final class Draws {
  private Draws() {}

  public static boolean drawChance(RandomGenerator random, double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws from {@code min} through {@code max} with equal weight for each order of magnitude. */
  public static long drawLogUniform(RandomGenerator random, long min, long max) {
    return Math.min(max, (long) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble())));
  }

  public static Duration drawDuration(RandomGenerator random, long minMillis, long maxMillis) {
    return Duration.ofNanos(drawLogUniform(random, minMillis * 1_000_000, maxMillis * 1_000_000));
  }

  public static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements in random order, or all if there are fewer. */
  public static <T> List<T> drawSubset(RandomGenerator random, List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }
}
