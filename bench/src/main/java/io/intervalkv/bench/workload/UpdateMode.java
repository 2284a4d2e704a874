package io.intervalkv.bench.workload;

import java.util.Locale;

/** How a transaction changes a value. */
public enum UpdateMode {
  /** Reads the keys to be written for update, and other keys without intents. */
  READ_FOR_UPDATE,
  /** Reads all keys without intents. */
  PLAIN_READ,
  /** Adds to bounded counters, and reads none. */
  COUNTER_ADD;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
