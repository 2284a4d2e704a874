package io.intervalkv.bench.plot;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A range of values with round tick positions. Its first and last ticks are its ends. */
record Axis(List<Double> ticks, boolean isLogarithmic) {
  /** Starts at 0, and has at most {@code maxStepCount} steps of 1, 2 or 5 times a power of 10. */
  static Axis createLinear(double maxValue, int maxStepCount) {
    double step = 1;
    for (int index = 0; step * maxStepCount < maxValue; index++) {
      step *= index % 3 == 1 ? 2.5 : 2;
    }
    List<Double> ticks = new ArrayList<>(List.of(0.0));
    do {
      ticks.add(ticks.size() * step);
    } while (ticks.getLast() < maxValue);
    return new Axis(ticks, false);
  }

  /** Has a tick at each power of 10. {@code minValue} must be positive. */
  static Axis createLogarithmic(double minValue, double maxValue) {
    int minExponent = (int) Math.floor(Math.log10(minValue));
    int maxExponent = Math.max(minExponent + 1, (int) Math.ceil(Math.log10(maxValue)));
    return new Axis(
        IntStream.rangeClosed(minExponent, maxExponent)
            .mapToObj(exponent -> Math.pow(10, exponent))
            .toList(),
        true);
  }

  /** Returns 0 at the first tick and 1 at the last one. */
  double computeFraction(double value) {
    return isLogarithmic
        ? Math.log(value / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst())
        : value / ticks.getLast();
  }
}
