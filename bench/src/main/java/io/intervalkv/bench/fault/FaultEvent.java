package io.intervalkv.bench.fault;

import java.util.Locale;

/**
 * The beginning or the end of a fault.
 *
 * @param seconds from the start of the measured period
 */
public record FaultEvent(double seconds, String description) {
  @Override
  public String toString() {
    return String.format(Locale.ROOT, "at %.1f s: %s", seconds, description);
  }
}
