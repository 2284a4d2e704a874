package io.intervalkv.cli.status;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** Formats the ids of hundreds of shards or nodes for one line. */
final class IdList {
  private static final int MAX_RANGE_COUNT = 8;

  private IdList() {}

  /** Returns ascending ranges such as {@code 1-4, 7, and 30 more}. */
  static String abbreviateIds(Collection<Integer> ids) {
    List<Integer> sortedIds = List.copyOf(new TreeSet<>(ids));
    List<String> parts = new ArrayList<>();
    int index = 0;
    for (; index < sortedIds.size() && parts.size() < MAX_RANGE_COUNT; index++) {
      int firstId = sortedIds.get(index);
      int lastId = firstId;
      while (index + 1 < sortedIds.size() && sortedIds.get(index + 1) == lastId + 1) {
        lastId++;
        index++;
      }
      parts.add(firstId == lastId ? String.valueOf(firstId) : firstId + "-" + lastId);
    }
    if (index < sortedIds.size()) {
      parts.add("and " + (sortedIds.size() - index) + " more");
    }
    return String.join(", ", parts);
  }
}
