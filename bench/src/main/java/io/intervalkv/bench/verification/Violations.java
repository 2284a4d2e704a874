package io.intervalkv.bench.verification;

import java.util.ArrayList;
import java.util.List;

/** Counts all violations, and keeps the descriptions of the first ones. Thread-safe. */
public final class Violations {
  static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public synchronized void addViolation(String description) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
