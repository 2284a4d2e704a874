package io.intervalkv.bench.operations;

import java.util.Locale;

/** One call, as a transaction of its own. */
public enum Operation {
  GET,
  MULTI_GET,
  PUT,
  ADD,
  SCAN,
  SNAPSHOT_READ,
  OUTCOME;

  boolean hasValueSize() {
    return this != ADD && this != OUTCOME;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
