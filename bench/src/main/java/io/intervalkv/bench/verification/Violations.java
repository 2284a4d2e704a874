package io.intervalkv.bench.verification;

import java.util.ArrayList;
import java.util.List;

/** Counts all violations, and keeps the descriptions of the first ones. */
public final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public void addViolation(String description) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public long getCount() {
    return count;
  }

  public List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
